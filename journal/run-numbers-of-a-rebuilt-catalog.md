# A rebuilt backup catalog could have lower run numbers than the lost one

**Found by** the simulator, in 5 of 3,361 seeds. In four, the final prunes never emptied the location. In one, a call reported that the index of a new backup
did not exist. Each of them had lost the catalog at least twice.

**Cause.** A rebuild continued at the highest number of an *index*, plus the Unix time. If the runs after the first rebuild had stored no index, or a prune had removed
theirs, the second rebuild continued below them. Two of the seeds' logs show such a step back. It has two effects:

- No prune deletes an object whose run exceeds `last_run`, so those runs' records and packs stayed.
- A prune that had read the lost catalog took the new, lower runs for ended ones, and could delete the objects of a new backup.

**Fix.** A writer's rebuild also lists the records and packs, and continues above their runs. That cannot cover a catalog whose highest runs have no object. So a prune
also reads the catalog again after each listed page with garbage, and stops with `unavailable` if its `last_run` has decreased.

Numbers from the clock alone were rejected, since a server's clock can be wrong by any amount.

**Cost.** One listing of the location for each rebuild, and one GET for each page that a prune deletes from.

**Tests.** `paused_prune_stops_if_a_rebuilt_catalog_has_lower_run_numbers`. With the fix, 250 seeds that rebuild the catalog pass, among them those five.

## The numbers could still fall

**Found by** the simulator, as "the restore of a backup timed out", and diagnosed in a debugger by a model.

**How it showed.** The catalog was corrupted while an attempt of a run with a number from an earlier rebuild had stored nothing, and the location was otherwise empty. The rebuild started at 0.
That attempt then stored its objects above `last_run`, where no prune deletes them.

**Fix.** A corrupt catalog proves earlier runs, so its rebuild always leaves a gap. And it continues at the Unix time in milliseconds, or 1,000 above the highest number found if that is more. Adding the time, as before, made a
rebuild that had seen no object of an earlier one lower than that. Letting a prune raise `last_run` was rejected: it would hide the rebuild from a paused prune.

**Cost.** Backup numbers have 13 digits after a rebuild.

**Limit.** A *missing* catalog in an empty location looks like a new location, and starts at 0. An attempt that is running then leaves its objects until the next rebuild. So does one whose number exceeds a clock that is behind.

**Test.** `run_numbers_keep_rising_after_rebuilds_whose_runs_have_left_no_object`.
