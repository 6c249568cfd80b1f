# A drain on the wrong bucket discarded replicas

**Found by** an independent test of the replica sets, by a model, as a suspicion. In virtual time, three servers crashed in a store
outage, and were started on another bucket. A drain discarded the replica with the saved writes, and reported that none remained.

**Cause.** A replica whose log the bucket lacks counted as the leftover of a restore. The need for its space discarded it too.

**Fix.** Each replica records a hash of the cluster's identity and of the store's location, and only a bucket with the same hash can
show that its log is gone. The identity alone would not do, since a clone has the same.

**Test.** `drain_keeps_the_replicas_of_another_bucket`.

**Cost.** One GET at the start, and a field in the catalog that earlier releases ignore. After a restore to another location, or with replicas of
an earlier release, `drain` fails until the operator deletes the replica directory.

**A misleading error.** An independent test, by a model, found that this failure only advised to keep the directory and to run `drain` again, which
never succeeds. The report now counts such replicas. If no others remain, the error names the cause and both remedies
(`drain_reports_the_replicas_of_another_bucket_separately`). That costs one LIST for each of them.
