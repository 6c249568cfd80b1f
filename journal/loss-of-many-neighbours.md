# The loss of many neighbours in the ring stalls commits

**Found by** `fleet_of_150_servers_survives_each_failure_with_store_volumes`: losing 15 servers stalled a commit for 6.3 s, against
a limit of 3. Its `replicated` form spared one member of each replica set. The `store` test **still fails**, at 3.1 s.

**Causes that are fixed.** A closed log's successors were all absent, so its volumes went to random servers. Closed logs used up
the monitors' limit. A gateway waited 500 ms for each silent server. See also [partitioned sets](partitioned-replica-sets.md).

One run of each class at `3e7a045`, with the longest stall in seconds. The `replicated` test loses whole sets again (420 volumes), and
bounds their stall from the members' return. Its limit for the outage is now 1 s instead of 35.

| Event | Limit | `store` | `replicated` |
|---|---|---|---|
| Kill | 3 | 0.8 | 0.6 |
| Pause | 3 | 2.1 | 1.8 |
| 15 lost | 3 | **3.14** | 2.6 |
| 5 partitioned | 5 | 3.9 | 4.0 |
| Rolling restart | 1 | 0.4 | 0.4 |
| Store outage of 30 s | 35; 1 | 31.8 | 0.4 |

**The remaining cause.** Eleven of the lost logs have lost their monitors too. Their watches start after 0.4 s, when the first gateway asks for
an owner, and they close after 2.2 s. Then ten successors each read the indexes and last entries of every such log at once. With 25 servers and 12
lost, that is about 7,000 GETs in a second, and the shards' latency rises from 50 to between 300 and 1,100 ms.

| Attempt | Result |
|---|---|
| Monitors look past a member after 125 or 62 ms without an answer, and add two members for each | 3.04 and 3.06 s. The watches started no earlier, so it was not adopted. |
| Reading 1 instead of 8 KiB of each entry, and 8 instead of 64 KiB of each index | 3.85 instead of 3.95 s, with 25 servers |

Untried: one server reads a closed log and sends each successor its part. Fewer successors would also read less, but adjacent logs
share theirs, which already get over 50 volumes each.

**Test.** `busy_volumes_recover_from_the_loss_of_neighbours` is the expected failure in CI, at 3.6 to 3.9 s.

## The tests of 150 servers at `bd374b6c`

Each took about an hour of CPU in the dev profile. They failed with "Lose(15) stalled a commit for 3215.359 ms" (`store`) and for 3784.85 ms (`replicated`).
A test checks its limits in order, so each message hides a second failure. The longest stall, in seconds:

| Event | Limit | `store` | `replicated` |
|---|---|---|---|
| Kill | 3 | 0.8 | 0.6 |
| Pause | 3 | 2.4 | 2.3 |
| 15 lost | 3 | **3.2** | **3.8**, with the whole sets of 391 volumes |
| 5 partitioned | 5 | **10.3**, with only 4 servers fenced | 3.3 |
| Rolling restart | 1 | 0.4 | 0.3 |
| Store outage of 30 s | 35; 1 | 31.7 | **33.2**, with a p99 of 1 ms |

The two hidden failures were not diagnosed.

## One reader for each log

**This change is not in the product.** Commit `b4a64671` has it. No simulator seed has run with it, and no test has run with the correction of the wrong guess below.

A trace of every store request in `busy_volumes_recover_from_the_loss_of_neighbours` showed why smaller reads had not helped: the shards were saturated by the number of requests, and most were not for
entries. Each of a gateway's concurrent searches read the manifest and its version record again once the log had closed.

In that commit, one successor reads the log, and sends each other one the records of its volume. A search whose owner was silent reuses the manifest that it has. The two were measured only together, in one seed:

| From 1.5 to 2.75 s after the loss | Before | After |
|---|---|---|
| GETs of entries, including those of warm-ups | 4,250 | 2,541 |
| GETs of manifests and version records | 8,099 | 5,274 |
| Slowest store request, ms | 1,454 | 196 |
| Longest commit of the whole event, ms | 3,955 | 2,824 |

**Wrong guess.** At first, a plain connection's search reused its manifest too. If another server had the volume by then, this one read the log and lost a CAS, so a failover took 200 ms longer.

**Cost.** A reader that hangs delays its log's takeover by 750 ms.

The test then met its limit of 3 s, with a margin of under 0.2 s. The tests of 150 servers were not run with it.

**Each part by itself.** That commit was later applied to a newer base, with a switch for each part. The longest commit of that test, in seconds, for three seeds:

| Neither | Only the reuse of the manifest | Only one reader | Both |
|---|---|---|---|
| 3.72, 3.66, 3.81 | 3.98, 3.55, 3.55 | 2.85, 3.00, 2.87 | 2.74, 2.84, 2.80 |

So the reader is the gain, and the reuse only adds a margin. It is still not in the product: it changes where a replay gets its records, and neither the other cluster tests nor the simulator have run with it.
