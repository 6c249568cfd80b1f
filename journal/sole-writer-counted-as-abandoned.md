# A server took a sole client's writes for abandoned ones

**Found by** independent tests of the promises and of the core, by models.

**Symptom.** Writes that directly preceded `DISC` on a new, forwarded connection were dropped in 21 of 30 rounds. A volume's only
connection was closed in 5 of 8 moves that a store outage interrupted, and when a move's target was paused.

**Cause.** A new write history assumes that anybody has written anything until its creation. The time at which a forwarded connection was
last known to be open errs toward the past, and so fell before that. A move sent the history only to its target, so any other
server that acquired the volume started a new one, after the waiting writes' resend time.

**Fix.**

- A write that precedes a connection's handshake cannot have overtaken it. This needs no clock, and holds for any number of clients.
- The [connections in the manifest](use-checked-only-on-current-owner.md) record whether any other has written since each was opened.
  If none has, no write of an earlier epoch conflicts with it. Ages in the manifest would not do: the time without an owner is unknown.
  A review of this fix, by a model, showed that one write of another client ended that for good. So a connection regains the
  flag with a write that it sent after the others' last (`writer_survives_a_stalled_move_after_another_has_left`).
- The source of a move keeps the history, in case it acquires the volume again.

**Tests.** `forwarded_writes_before_disc_are_applied_right_after_the_handshake` and `writers_survive_a_stalled_move`.

**Cost.** One optional field in the link request. If another connection has written since the last write of this one, a move stalls for more than 2 s, and a third server
acquires the volume, the ranges are still unknown, and a connection with a waiting write is closed.
