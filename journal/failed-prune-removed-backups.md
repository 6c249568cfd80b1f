# A prune that failed had already removed the intact backups

**Found by** an independent test, by a model. The location lost the index of the newest of three backups. `prune --keep 1` failed, but the two intact ones had left the catalog.

**Cause.** The prune replaced the catalog first, and then read the remaining backups. It also counted a backup with a lost or corrupt pack, and succeeded.

**Fix.** The prune reads first, and its compare-and-swap is conditioned on the catalog that it has planned for. [Only a backup that was found intact](backup-retention.md) supersedes another.
An unreadable backup that is already retired only defers the deletions, since otherwise no command could remove it while a run is open.

**Tests.** `prune_that_fails_on_a_remaining_backup_removes_none`, `backup_with_a_lost_pack_does_not_count_for_keep`,
`prune_keeps_the_last_backup_without_a_corrupt_pack_until_a_full_one_follows`, and the simulator's mutation `prune-trusts-unread-successor`.
