# The owner of a replicated volume missed a stop of its clock

**Found by** a review of the [fix for stopped clocks](stopped-owner-clock.md), by a model.

**Symptom.** In a store outage, an owner was paused for 4 s with its clock stopped. A write that its client had abandoned replaced a newer, saved one.

**Cause.** Only the store's dates revealed a stop, and a `replicated` write does not wait for the store.

**Fix.** A member sends the time of its monotonic clock before its acknowledgements and grants. The owner compares it with the time of the
last grant, which followed a heartbeat whose send time it knows. So a stop of 0.5 s is known before any later write is acknowledged.

**Rejected on paper.** A write that overlaps another connection's could wait for the store. That adds a store round trip to ordinary
rewrites, and does not work in an outage.

**Test.** `replicated_owner_detects_a_stop_of_its_clock_in_a_store_outage`.

**Cost.** One message header for each batch of responses, from format version 3.

**Limits.** If the clocks of all three members stop together, only the store's next response shows it.
