# A long clock check closed a forwarded connection

**Found by** an independent test of the fix for [stopped clocks in a move](move-hid-stopped-clock.md), by a model.

**Symptom.** A volume moved while only the shard of its forwarder's log was down. The connection stalled, and was closed if the outage exceeded 60 s.

**Cause.** The forwarder waited for that shard's date with an open link, but sent no heartbeats, so the owner closed the link as idle.

**Fix.** It sends heartbeats while it waits, and opens another link if that one ends.

**Test.** `forwarded_connection_survives_a_long_clock_check_after_a_move`.

**The stall.** After 0.25 s without a date, [a peer's clock](short-stop-of-an-owners-clock.md) now completes the check, if its samples reach back to the last date
or to the connection's start. A plain timeout would have had to treat the next 2 minutes of writes as abandoned. The tests are
`forwarded_connection_follows_a_move_in_an_outage_of_the_forwarders_shard` and `stop_of_a_forwarders_clock_is_detected_in_an_outage_of_its_shard`.
