# Of two servers, an unreachable one was never evicted

**Found by** the design of [failure detection](failure-detection.md).

**Symptom.** The owner kept its lease, but neither its gateway nor the other server reached it. The gateway stalled.

**Cause.** An eviction needs a second vote. With two servers, each sees only that the other is silent.

**Fix.** A gateway whose search for the owner lasts 3 s casts that vote, if the cluster has no third server.

**Test.** `one_of_two_servers_is_evicted_if_its_gateway_cannot_reach_it_either`.

**Cost.** One GET every 3 s for each such search. Plain clients that still reach the evicted server lose their connections.

**Not changed.** A plain client casts no vote, since it tries only one address. A plain client whose host has vanished counts as connected
for 10 minutes: it sends what a paused virtual machine with a mounted filesystem sends, which is nothing. `--force` overrides it.
The expected failures are `plain_client_reaches_its_volume_in_a_partitioned_pair` and `client_of_a_vanished_host_does_not_block_a_deletion`.

**Why neither has a fix.** In the first test, each server has a client of the one volume, and only its owner can serve one, unless the two servers relay requests through the store. An eviction would only swap the sides,
and would lose the unflushed writes of the client that works. In the second, the server receives nothing for 120 s both from a host that has vanished and from one that is paused or cut off, and returns with its filesystem mounted.
A deletion that succeeds in the first history destroys the data of the second, so a shorter timeout only moves that boundary.
