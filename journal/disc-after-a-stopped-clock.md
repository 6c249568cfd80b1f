# A write before DISC replaced a saved one after its forwarder's clock had stopped

**Found by** the simulator, with seed 2156 at `b9b88ea`.

**Symptom.** A forwarder was paused for 1.1 s with its clock stopped. Its client sent a write and `DISC`, closed, and saved newer data through the owner.
After the pause the old write was applied.

**Cause.** The writes before `DISC` are applied unless they were overlapped after the connection was last known to be open. The forwarder reported
that moment as an age, which omitted the pause.

**Fix.** It also reports the moment on the owner's clock, from a sample after which it found the connection open. A stop of its clock can only make
that earlier. The owner takes the earlier of the two. If the connection closed before it reached this owner, no such moment is known.

**Test.** `write_before_disc_is_refused_after_a_short_stop_of_its_forwarders_clock`, and the mutation `open-age-omits-stopped-clock`.

**Cost.** One system call for each heartbeat, and an optional field in a reply between servers. If a client closes during a move without awaiting
its replies, a write was dropped if another connection may have written its range at any earlier time, until [a later fix](move-drops-write-before-disc.md).
