# A short stop of the owner's clock hid an abandoned write

**Found by** a review of the [limits of abandoned writes](limits-of-abandoned-writes.md), by a model.

**Symptom.** A write was 2.1 s old, of which the owner's clock had omitted 0.7 s. It replaced a newer, saved one.

**Cause.** The owner of a `store` volume compared its clock only with the store's dates, which have whole seconds.

**Fix.** From format version 3, each server reads the clocks of its two successors in the ring (`ReadClock`): every 2 s, and every 0.25 s while one of its
volumes has several plain connections. No reply waits for that, since the client needs the rest of its 2 s after the stop. A confirmation also reads the forwarder's clock
if that sample is overdue. Such a stop ages the writes by twice its length. Dating them before the pause, as for the store's dates, would close healthy connections.

**Tests.** `age_of_a_write_includes_a_short_stop_of_its_owners_clock` and `connections_may_overwrite_each_other_after_a_short_stop_of_their_owners_clock`.

**Cost.** One call a second for each server, or eight with such a volume.

**Limits.** A server has only the store's dates if both successors are absent, cut off or stopped with it. `stop_of_all_members_clocks_is_detected_in_a_store_outage` is expected to fail.
