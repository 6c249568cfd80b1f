# A pause that stopped the owner's clock hid an abandoned write

**Found by** a review of the assumptions on clocks, and the case of a move also by an independent test of the core, by models.

**Symptom.** The only server was paused for 4 s with its clock stopped. A write that its client had abandoned meanwhile replaced a newer, saved one.
So did the write of a paused forwarder whose volume had moved, since the new link had no sample of the owner's clock from before the pause.

**Cause.** The age of a write was measured on clocks that omit the pause.

**Fix.** Each response of the store bounds the store's time by its `Date` header. If that is 0.5 s ahead of what the earlier bounds allow, the
clock has stopped. On the connections from before, writes then count as abandoned since the pause, for its length plus 2 s, as after a partition.
In the `store` class a write is acknowledged only after a response of the store. So a newer write is either acknowledged after the detection,
or it gets no reply if it has been overlapped by then.

**A failed attempt.** At first a write that overlapped an unacknowledged one waited for the store. The waits of one connection's queue added up, and
`forwarded_write_is_not_starved_by_rewrites_of_its_block` failed.

**Tests.** `age_of_a_write_includes_a_pause_that_stops_the_only_servers_clock`, `write_that_is_replaced_before_a_stop_is_detected_is_not_acknowledged`,
`age_of_a_write_includes_a_stop_of_its_forwarders_clock_during_a_move` and `connections_that_follow_a_stop_of_the_clock_may_overwrite_each_other`.

**Cost.** No request. After such a pause, or a forward step of the store's clock, plain connections that overwrite each other are closed for up to 2 minutes.

**Limits.** `Date` has whole seconds, so a pause under about 2 s can go unnoticed. A client that keeps its connection open must then wait 4 s instead of 2.
Later fixes cover [several shards](move-hid-stopped-clock.md) and the [`replicated` class](replicated-owner-missed-stopped-clock.md).
