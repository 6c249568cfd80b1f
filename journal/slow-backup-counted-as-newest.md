# A slow backup counted as the newest

**Found by** an independent test, by a model. A slow `create --full` overlapped a later incremental backup. `restore` returned the older content, and `prune --keep 1` deleted the only backup with a flushed write.

**Cause.** The catalog has the order of completion, and the restore and the prune took it for the order of the content. The time of the last backup could go back for the same reason.

**Fix.** A restore takes the backup whose attempt started last, and a prune keeps both of two that overlapped. [The order](backup-retention.md) needs no clock.

**Tests.** `backup_that_started_last_is_the_newest_and_both_of_an_overlapping_pair_remain`, `slow_backup_does_not_set_back_the_time_of_the_last_one`, and the simulator's
mutation `backup-supersedes-overlapping-backup`.
