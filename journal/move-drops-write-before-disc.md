# A move dropped a write that preceded DISC and a half-close

**Found by** an independent test, by a model. The release `a43bc3ed` has it too. It lost no acknowledged write.

**Symptom.** A client sent a write and `DISC` during a move, and closed its sending direction. The write got no reply and had no effect, although the only other write was 3 s older and 1 MiB away.

**Cause, from reading.** Such a write is refused if its range was written since its connection was last open. If that time precedes the connection's arrival on the new owner, `collect_evidence` replaces it with zero, since
[a clock may have stopped](disc-after-a-stopped-clock.md). Each history begins with an entry for all ranges, which then conflicts.

| Option | Verdict |
|---|---|
| Keep that time unless a stop was detected | A stop below the detection's threshold would let the write replace a later one. No clock is needed today for a connection that was closed. |
| **Carry the time on the old owner's clock** | Chosen. |

**Fix.** A connection that follows a move names the old epoch, and a time of that owner at which it was open: its own reading, or the one from a forwarder's last heartbeat. The history's summary has the time of its ages
on the same clock, so the new owner shifts the writes and that time alike, and their order depends on no clock. For a link, the result counts as a confirmation.

**Cost.** One system call for each connection in a move, and three optional fields between servers.

**Limits.** The write is refused as before if a server has format version 4, if the history has passed through a third server, or if the closed connection follows a second move.

**Tests.** `write_before_disc_and_a_half_close_is_applied_after_a_move`, `write_before_disc_does_not_replace_a_later_write_across_a_move` and `imported_time_keeps_its_order_with_the_writes_on_any_clock`.
