# A move drops a write that precedes DISC and a half-close

**Found by** an independent test, by a model. The release `a43bc3ed` has it too. It is **open**, and loses no acknowledged write.

**Symptom.** A client sent a write and `DISC` during a move, and closed its sending direction. The write got no reply and had no effect, although the only other write was 3 s older and 1 MiB away.

**Cause, from reading.** Such a write is refused if its range was written since its connection was last open. If that time precedes the connection's arrival on the new owner, `collect_evidence` replaces it with zero, since
[a clock may have stopped](disc-after-a-stopped-clock.md). Each history begins with an entry for all ranges, which then conflicts.

**Left to try.** Keep that time unless a stop was detected, now that [each writer checks its clock after a move](short-clock-stop-in-a-slow-move.md). A link's confirmation needs the same. Nothing was built.

**Test.** `write_before_disc_and_a_half_close_is_applied_after_a_move` is expected to fail.
