# A drained server acquired volumes again

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With five of seven servers drained, one of them acquired idle volumes that clients opened through it. Its power-off lost unflushed writes.

**Cause.** A draining server takes a volume if no other can, and concluded that from a sample of three members.

**Fix.** If its sample has no target, a draining server asks all members.

**Test.** `drained_server_acquires_no_volume_while_one_of_many_is_serving`.

**Cost.** One call to each member in that case.
