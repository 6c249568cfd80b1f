# The backup after a `--full` repair inherited the damage

**Found by** an independent test, by a model, with real processes. A `create` had been interrupted, and a pack of the first backup was lost. The operator ran `create --full`, `verify` and
`prune --keep 1`, as the manual says. The next `create` succeeded, the next prune deleted the full backup, and the restore failed with "object ... does not exist".

**Cause.** That `create` continued the interrupted run, whose records referenced the lost pack. More generally, no backup checked the objects that it built on, which
the manual stated as a limit.

**Fix.** Two independent rules:

- The completion of a full backup ends the open incremental runs of the same volumes. Their attempts start again, with the full backup as their base. A continued run prefers the record of any backup that opened after it.
- A backup reads each record that it would build on, and compares the record's packs with a listing. A volume with a missing or truncated object is copied again.

| Option | Result |
|---|---|
| End all open runs, also full ones | Two full backups of different volumes would end each other, and neither builds on earlier backups. |
| End all incremental runs of the cluster | This was built first, and [starved the backup of all volumes](bugs-in-the-fixes-of-backups.md). |
| Keep the run, and take the full backup as the base of its volumes only | It saves the run's progress, but needs the time of the run's first attempt, which the catalog lacks. |
| Compare ETags, to find altered bytes too | Decay of the medium does not change an ETag, and a copy of the location can change all of them. |
| Read every shared pack | Each backup would then transfer the whole location. |

So a backup still inherits altered bytes until `--full`. But [no prune removes the last backup without them](backup-retention.md).

**Cost.** One GET for each volume, and one LIST for each referenced run and each 1,000 packs. A full backup of one volume does not repair a backup of all that is running.

**Tests.** `full_backup_repairs_damage_whichever_incremental_backup_overlaps_it`, `backup_does_not_inherit_a_lost_or_truncated_object`.
