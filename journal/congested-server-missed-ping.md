# A congested server that missed one ping was replaced

**Found by** the analysis of [a saturated store](saturated-store-fenced-healthy-server.md), by a model.

**Symptom.** In virtual time, a server's store requests took 0.6 s and then 6 s, and its pings were held for 3 s. It was replaced, and its client was disconnected.

**Cause.** The grace period required an answer within 250 ms, which a full link prevents.

**Fix.** A renewal reports an overload also while a shard is congested. A takeover then waits 10 s for the ping, as an eviction did already.

**Tests.** `congested_server_that_misses_its_lease_and_pings_is_not_replaced`, `congested_server_that_is_paused_is_replaced`.

**Cost.** A server that hangs while it is overloaded, or just after a store outage, is replaced up to 10 s later.

**Limits.** A server that falls silent towards the store and its peers with no earlier sign is a partitioned server, and must be replaced.
