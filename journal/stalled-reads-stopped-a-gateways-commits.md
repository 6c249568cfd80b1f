# Stalled reads stopped a gateway's replicated commits

**Found by** an independent test, by a model.

**How it showed.** In a store outage, a neighbour's uncached reads filled the server's memory for reads. An attached `replicated` volume then sent eight reads, and its commits waited for the store.

**Cause.** A link's only receive loop waited for a read's memory, and for one of 1,024 slots that reads shared with flushes.

**Fix.** A read that is not admitted at once waits in its own task. Flushes have their own slots, and a gateway holds back the queries beyond 1,024, so the loop never waits for one. An unbounded queue in the server would need no change of the gateway, but has no memory limit.

**Cost.** One small allocation for each read of a gateway. A gateway of format version 4 can still stall its commits with over 1,024 stalled reads.

**Test.** `stalled_reads_stop_no_replicated_commit_in_an_outage`.
