# The source of a clean handover reported a loss

**Found by** independent tests, by models.

**How it showed.** A source exited with code 1 if the store was down for 3 s when it learned of the handover, or if it was paused during two handovers.
A resume also gave the same error for its own completed detach and for a forced end, so its caller had to guess.

**Cause.** The lookup of the end took its timeout for an unclean end, and the manifest kept only the last handover.

**Fix.** The lookup has no timeout of its own, so an outage is a stall like any other, and the stall timeout keeps the state for a resume. Only a detach whose writes are all durable stops waiting after 3 s.
The manifest keeps 16 handovers, from format version 5 on. `GatewayError::get_end` gives detached, handed over, unclean, or nothing for an unknown end.

Failing the requests at once and looking up afterwards was rejected, since the flush of a source that is being unmounted must succeed after a handover. Putting the end into the owner's refusal would
not help a source that finds no owner in the outage.

**Cost.** After a forced end in an outage, requests stall until the store is back, instead of failing after 3 s.

**Tests.** `source_learns_of_its_handover_after_a_store_outage`, `source_recognizes_its_handover_after_later_ones` and `resume_distinguishes_a_detach_from_a_forced_end`.
