# Bugs in the first fixes of backups

**Found by** an independent test, by a model, which read those fixes and attacked them with real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Repeated `create --full small` kept a backup of all volumes, which needs 6 s, from completing in 75 s. | A full backup ended every incremental run of its cluster. The author had taken that for rare. | It ends only the runs of which it has all volumes. | `full_backup_of_one_volume_repairs_it_and_keeps_the_progress_of_a_backup_of_all` |
| `prune --keep 1` removed the only restorable backup, after a bit flipped in a template's block that only a new fork needed. | A record that both backups shared counted as intact for its forks, unread. | The ancestors of a new fork are read whole, once. `verify` no longer names an ancestor that nobody needs. | `prune_verifies_the_inherited_blocks_that_only_a_new_fork_needs` |
| After the previous release had run an interrupted backup and a `--full`, the next backup inherited the damage, and its prune removed the repair. | The run was still open, and the prune compared only with the oldest removed backup, which shared the damage. | A continued run prefers a later backup's record. The prune compares with each removed backup. | `prune_compares_the_successor_with_each_removed_backup` |
| A volume that had lost both its index entry and its name record displaced the next volume of that name. | Of two ready volumes with one name, the lower identifier won. | The name record decides. | `volume_that_has_lost_its_name_does_not_displace_the_next_one_of_that_name` |
| After the loss of a shared record, no `prune ID` succeeded, and the error named no backup. | Any unreadable backup prevented all removals. | A named backup is always removed, and the error names all unreadable ones. | `prune_names_all_unreadable_backups_and_removes_each_by_its_identifier` |
| The restore of a recovered backup of format version 4 skipped later revocations. | Its cluster is unknown, so no backup counted as a later one of it. | A backup with a common volume counts. | `its_recovered_backup_is_restored_with_the_revocations_of_a_later_one` |
| Servers with different values of `SNAPDISK_BACKUP_AWS_ENDPOINT_URL` split a backup between two services. | Each server resolves the endpoint itself. | [The coordinator checks each copy](backup-bugs-found-by-reading.md). | `backup_names_the_volumes_that_a_server_has_copied_to_another_bucket` |

The simulator had also stopped verifying recovered backups, since a paused prune may damage one. Half of the seeds that corrupt the catalog now run no prune during their faults, and verify them all.
