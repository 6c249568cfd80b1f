# After a short outage, ordinary stalls limited uncached reads for a minute

**Found by** an independent test of the core, by a model. It is a regression of [the detection of queues](slow-recovery-of-saturated-shards.md#half-of-the-servers-never-yielded).

**How it showed.** The store stopped for 60 ms every 1.5 s, and had spare capacity. From 10 to 60 s after an outage of 2 s, 445 reads a second fell to 162, 276 and 276 in three runs.

**Cause.** Six consecutive delayed requests counted as a standing queue. But one stall delays all requests in flight, and 32 were.

**Fix.** One of those requests must have been sent after the first had completed. That costs one round trip in the detection of a real queue.

**Test.** `short_stalls_after_an_outage_do_not_limit_reads` had 3,433 of 9,440 reads without the fix.
