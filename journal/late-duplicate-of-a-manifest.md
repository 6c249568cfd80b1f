# A late duplicate of a creation hid the loss of a manifest

**Found by** the simulator, which then suppressed it with a false status 412. An independent test of recovery, by a model, showed it
on real processes.

**How it showed.** The store lost a manifest, and then applied a duplicate of its first PUT. GC took the volume for an abandoned
creation and deleted its segments, and `check` passed. With a duplicate of the second PUT too, the volume was empty under its old token.

**Cause.** Nothing but the manifest recorded that it had had later versions.

## Fix
The commits of versions 1 and 2, the end of the creation and the first change, are each followed by an empty marker. A reader of
version 0 or 1 looks for the later markers. If one exists and a second read has the same ETag, the manifest is damaged, and the
usual rules apply: an owner rewrites it, GC deletes nothing, and `check` names it.

The marker follows the commit, since a crash would otherwise make an intact manifest look damaged. It is written in the background.
Segments were rejected as evidence, by reasoning: a volume whose writes are only in a log has none.

## What remains
Duplicates of the first *three* PUTs, in order, leave a version that has no marker. A marker for each version would double the requests
of every manifest read and commit. A crash between a commit and its marker has the same effect for that version.
`late_duplicates_of_three_versions_do_not_hide_a_lost_manifest` is expected to fail.

By reasoning, a fix needs a record outside the manifest for every version that saved writes depend on, written before their acknowledgement and
read with each acquisition. With any fixed number of markers, one more duplicate suffices. A multipart upload, which cannot be completed twice, would
stop the duplicate of the creation itself, but stores are not required to support it. Neither was built.

**Tests.** `late_duplicate_does_not_hide_a_lost_manifest`, `owner_replaces_a_late_duplicate_of_its_lost_manifest`. The simulator now applies such duplicates.

**Cost.** Two PUTs and empty objects for each volume, from format version 3. Each read of a manifest that has not changed since its creation
takes a second round trip, so the first connection does too.
