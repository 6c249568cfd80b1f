# A scheduled backup pruned with a replaced `--keep`

**Found by** an independent test, by a model. `backup schedule --keep 28`, or `--off`, succeeded while a backup of the schedule with `--keep 1` ran. That backup then deleted the earlier ones.

**Cause.** The prune used the schedule as of the backup's start.

**Fix.** It reads the schedule after the catalog and its plan, directly before the compare-and-swap. That still leaves a server that pauses between the two, since the schedule and the catalog are in different
stores. So a change of a claimed schedule also rewrites the catalog unchanged, which makes that compare-and-swap fail.

The change waits at most 3 s for the location. Failing instead was rejected: the schedule of a location that is gone could never be removed. In that case, a removal that had passed its check can still arrive.

**Tests.** `running_backup_prunes_with_the_current_schedule`, `change_of_the_schedule_stops_a_prune_that_has_read_the_previous_one`.
