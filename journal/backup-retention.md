# Which backup supersedes which, and what a location stores for it

Three bugs ([1](backup-after-full-inherits-damage.md), [2](slow-backup-counted-as-newest.md), [3](failed-prune-removed-backups.md)) had one cause: a later position in the catalog
counted as a better backup. The rule is now that a backup supersedes another only if it started after that one ended, and is complete and readable.

## The order

These options were compared on paper, and the last was built.

| Option | Result |
|---|---|
| Sort the catalog by start | An incremental backup that starts during a `--full` repair inherits the damage, and would displace the repair. |
| Let an attempt start again if any backup completed meanwhile | No two would overlap, but frequent backups of one volume would starve that of all. |
| Compare the stored times | They have whole seconds, and come from different servers. They serve only for the backups of format version 4. |
| Counters in the catalog | A server of version 4 drops them at its next write. A frame of version 5 prevents that, but stops the backups of every older cluster that shares the location. |
| **Number each attempt, and store that number and the open runs in the index** | An index is never replaced, and version 4 ignores its new fields. |

An attempt that continues a run takes the next run number without using it, so identifiers can have gaps. The scan of the volumes now follows that write: an unchanged volume's content is as of
the scan, so an attempt that scanned early and took its number late would have been newer in number only. A request with names scans twice, because a wrong name must leave no run.

## The format

A location therefore keeps frames of version 4, before and after a cluster activates version 5. That includes `store/identity` and `store/layout`, which a new location would have got with the
writer's version. The older release loses nothing when it writes, and applies its own rules when it prunes, with their bugs. A schedule prunes only its own cluster's backups.

The one new field of the catalog marks a [recovered backup](backups.md#a-lost-catalog), on which version 4 would build. Such a catalog has a frame of version 5 until those backups are pruned. Version 4 could not
write to a location without its catalog either.

## Readable

The first version compared each record's packs with a listing. That finds a lost or truncated pack, but `--keep 1` still replaced an intact backup with one whose new pack had a flipped bit.

| Option | Reads for each prune |
|---|---|
| Verify the newest backup | The whole backup |
| A checksum of each pack in its record | One increment, but all on one server, and nothing for the backups of version 4 |
| **Verify what the oldest superseding backup does not share with each removed one** | One increment, on all servers. A damaged block that both need makes the removed one no better. [The first version](bugs-in-the-fixes-of-backups.md) skipped too much. |

If that backup is damaged, its successors have inherited the damage, and trying each would read more with every prune. So only the newest is tried next, which passes after a `--full`.

**Cost.** A prune that removes a backup reads about what one backup wrote, and the sources of its new forks. It reads all of a full backup, and of the successor of more than four. In `prune_reads_no_pack_that_the_removed_backups_share`, it reads less than an eighth of a volume of which 2% changed.

**Tests.** `crates/server/tests/cluster/backups/previous_release.rs` uses a location and a bucket that the released program wrote. `clusters_of_this_and_the_previous_release_share_a_location` runs both programs.

The simulator ends each seed that has backups with an overlap or with damage, and requires that `--keep 1` leaves the newest restorable backup. With the order of completion again
(`backup-supersedes-overlapping-backup`), 2 of 60 seeds failed that check. Without the verification (`prune-trusts-unread-successor`), 6 of 340 did.
