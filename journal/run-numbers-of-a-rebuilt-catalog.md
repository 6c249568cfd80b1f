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
