# A wrong date that crossed a period boundary expired a history

**Found by** an independent reading of the [earlier fix](wrong-date-expired-history.md), by a model.

**How it showed.** After the interval went from 1 s to 30 min, ten seconds with a date that was a day off expired all 20 snapshots,
if a period began within those seconds.

**Cause.** The guard looked for a gap only before the last two snapshots. Two snapshots with the wrong date confirmed each other.

**Fix.** A snapshot that shares its period expires only once the steps between the newer snapshots add up to the retention. The newest step
that skips a period, and each backward step, adds nothing. The other such steps add one interval each, so a sparse schedule still expires it.

**Test.** `wrong_date_that_crosses_a_period_boundary_expires_no_history`.

**Cost.** After a real gap, the snapshots of a shorter interval stay longer by its duration.
