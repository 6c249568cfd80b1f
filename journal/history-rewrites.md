# A rewrite of snapshots used up their limit, and could restart for ever

**Found by** an independent test of snapshots, and a reading of the manual, by models.

| How it showed | Cause | Fix |
|---|---|---|
| With over 5,000 snapshots, a new one got `limit_exceeded` during `gc`. | Each replaced root stays in the list until its pins have been listed. | Those entries do not count against the limit of 10,000. |
| A rewrite that outlasted the snapshot interval never committed. | The drop of an expired snapshot made it obsolete. | It starts again once, and the owner then defers drops until it has ended. |

**Still open.** A rewrite starts again when its volume moves, since its uncommitted segments belong to the owner's epoch
(`history_rewrite_ends_although_its_volume_keeps_changing_its_owner`). No fix was tried. A commit after each few snapshots is not enough: the next
owner would copy the shared blocks again, unless the manifest kept the last old root and the plan, which is a change of the format.

**Tests.** `history_rewrite_does_not_count_against_the_snapshot_limit`, `history_rewrite_ends_although_snapshots_keep_expiring`.

**Cost.** Deleted snapshots keep their space during the second attempt.
