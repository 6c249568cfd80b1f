# The age of an abandoned write omitted a pause that stopped the clock

**Found by** a review of the assumptions on clocks, by a model.

**Symptom.** A forwarding server was paused for 4 s with its clock stopped. Its client saved a newer write through the owner.
The old write arrived a second after the pause, counted as young, and replaced it.

**Cause.** The first heartbeat after the pause replaced the sample of the owner's clock, which had kept the write old.

**Fix.** If the owner's clock has advanced by 0.5 s more than the forwarder's allows, the forwarder keeps using the earlier sample
for the length of the pause plus 2 s, as after a partition.

**Test.** `age_of_a_write_includes_a_pause_that_stops_its_forwarders_clock`.

**Cost.** In that time, a write that overlaps another connection's closes its connection.

The [remaining cases](limits-of-abandoned-writes.md) have their own entry.
