# An owner whose commits succeeded fenced itself

**Found by** an independent test of the fix for [broken paths](owner-that-cannot-commit.md), by a model.

**Symptom.** A server could not reach the shard that did not hold its log. Its flushes succeeded, yet after about 30 s it gave up its lease,
which closed plain connections and lost acknowledged, unflushed writes. It also did so when no other server could take the volume, which then stalled until the fault ended.

**Cause.** Three rounds without a move counted as a stall. A move needs the manifest's shard, while a commit needs only the log's.

**Fix.** The server still drains, but never gives up its lease.

**Rejected.** Fencing only while a commit waits: the writes of that commit are the ones that would be lost. Flushing first fails for the same reason.

**Test.** `owner_that_cannot_move_a_volume_keeps_its_unflushed_writes`.

**Cost.** A volume that can neither commit nor move stalls until the path returns or its owner is killed. That is a known issue again.
