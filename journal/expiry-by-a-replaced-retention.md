# Snapshots expired by a retention that had been replaced

**Found by** two independent tests, by models.

**How it showed.** After `settings set` had raised the retention, a server whose reads of the cluster record failed deleted 21 of 42 snapshots. Without a fault,
`run-schedules` directly after the restore of a cluster deleted restored snapshots by the new cluster's earlier, shorter retention.

**Cause.** An expiry used the server's copy of the settings, which is up to 2 s old, and was trusted for 30 s.

| Option | Verdict |
|---|---|
| Let the change wait until all copies have expired | Not built: each change and each restore would take 30 s, and a stopped clock would defeat it. |
| Expire only what was old at the time of the copy | Not built: a restored snapshot was old then too. |
| **Read the settings after the manifest** | Chosen. |

**Fix.** An edit may expire snapshots by the cluster's schedule only if a read that began after its planning has returned that schedule. Concurrent edits share a read.
A visit waits for the server's periodic read instead, so an idle volume costs no further request. The edit of a volume with its own schedule
no longer carries the cluster's, which it would have used if the volume had returned to the default meanwhile.

**Test.** `no_snapshot_expires_by_a_retention_that_has_been_replaced`.

**Cost.** The scheduled snapshot of an idle volume is committed up to 2.5 s later, and that of an owned volume one round trip later.

**Limit.** A commit that was planned before the reply can still arrive after it. It removes only what had expired before the change.

**A test counted parts of nights.** `night_costs_at_most_five_requests_for_an_unchanged_volume` then failed with 6,016 snapshots instead of 6,000 ± 10. Its window began while snapshots were due, and the wait for the
settings shifts them by a varying time. The window now begins outside that period, and the count must be exact.
