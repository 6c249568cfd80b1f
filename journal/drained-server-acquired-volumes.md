# A drained server acquired volumes again

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With five of seven servers drained, one of them acquired idle volumes that clients opened through it. Its power-off lost unflushed writes.

**Cause.** A draining server takes a volume if no other can, and concluded that from a sample of three members.

**Fix.** If its sample has no target, a draining server asks all members.

No member has a lease at the end of a store outage, so for 2 s after one it waits for a target. If it still has to acquire or to keep a volume,
as in a partition, it moves that volume as soon as it can.

**Tests.** `drained_server_acquires_no_volume_while_one_of_many_is_serving`, `drained_server_acquires_no_volume_at_the_end_of_a_store_outage`
and `drained_server_keeps_no_volume_that_it_had_to_acquire`.

**Cost.** One call to each member in that case. A move that fails is repeated, at last once a minute.
