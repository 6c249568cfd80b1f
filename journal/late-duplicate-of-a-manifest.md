# A late duplicate of a creation hid the loss of a manifest

**Found by** the simulator, which then suppressed it with a false status 412. An independent test of recovery, by a model, showed it
on real processes.

**How it showed.** The store lost a manifest, and then applied a duplicate of its first PUT. GC took the volume for an abandoned
creation and deleted its segments, and `check` passed. With a duplicate of the second PUT too, the volume was empty under its old token.

**Cause.** Nothing but the manifest recorded that it had had later versions.

## First attempt: two markers
The commits of versions 1 and 2 were each followed by an empty marker, in the background. Duplicates of the first *three* PUTs, in
order, still hid saved writes. With any fixed number of markers, one more duplicate suffices.

## Fix: a version record
Each commit is followed by a CAS of a small record with its version and commit identifier. Each read of the manifest also reads that
record. If the record is later, and a second read of the manifest still precedes it, the manifest is damaged, and the usual rules apply:
an owner rewrites it, GC deletes nothing, and `check` names it. This also catches an operator who puts back the wrong version.

The record follows the commit, since a crash would otherwise make an intact manifest look damaged. Replies and the log's trim point wait for it.
A missing or provably corrupt record harms nothing, and the next commit or collection rewrites it. At first any undecodable body counted as corrupt.
An independent test, by a model, made a rollback permanent with empty responses (`wrong_body_of_a_version_record_hides_no_rollback`).

| Rejected by reasoning | Why |
|---|---|
| A marker for each version | They accumulate, or each read needs a LIST. |
| A multipart upload, which cannot be completed twice | Stores are not required to support it. |
| Segments as evidence | A volume whose writes are only in a log has none. |

Waiting for the record in every commit broke three existing limits, in virtual time:

| Limit | Before | With the plain wait | Remedy |
|---|---|---|---|
| A move stalls a gateway for at most 500 ms. | 411 to 431 ms | 554 ms | The acquisition's update overlaps the confirmation of the first session. A release with clients does not wait. |
| Under throttling, the commits' p99 is at most 600 ms. | 382 to 506 ms in five seeds | 581 to 802 ms | A throttled server spreads its periodic checkpoints over two intervals. Delaying only the record at random had no effect, and deferring all checkpoints by one interval gave 586 ms. |
| 600 concurrent snapshot requests take under 5 s. | 3.8 s | 4.5 s; 5.4 s after the first remedy | The update overlaps the copy of the snapshots, and the loser of a CAS makes none. |

With the remedies, these are 394 to 443 ms, 570 ms and 4.8 s.

## What remains
The loss of both objects, followed by such duplicates, is not detected. Nor is the rollback of a move's release, until either its own update
or that of the next acquisition has arrived, normally one round trip later. That loses writes only if the log was trimmed meanwhile.
After a crash between a commit and its update, a retry can confirm that commit before the next commit or collection records it.
`rollback_of_a_manifest_without_its_version_record_is_reported` and `rollback_of_a_manifest_with_a_lagging_version_record_is_reported` are expected to fail.
A further record would only need one more loss. The release did wait in the first version of this fix, which broke the limit of a move.

**Tests.** `late_duplicates_of_three_versions_do_not_hide_a_lost_manifest` and the five tests after it; `late_duplicate_does_not_hide_a_lost_manifest`,
`owner_replaces_a_late_duplicate_of_its_lost_manifest`. The simulator has the mutation `rolled-back-manifest-trusted`.

**Cost.** From format version 3: one object for each volume, one concurrent GET for each read of a manifest except the idle scan's, and a GET and a
PUT for each commit. A creation, a fork and an edit that changes no snapshot take one more round trip.
