# A partition prolongs the recovery of restarted replica sets

**Found by** `fleet_of_150_servers_survives_each_failure_with_replicated_volumes` at `3c532160`. After the loss of 15 servers, a commit
outlasted their restart by 5.07 s, against a limit of 3. At `3e7a045` that was 2.6 s. It is **open**.

**Cause.** The next event, a partition, starts 12 s after the loss, when some volumes have not yet recovered. Their commits wait for
both recoveries, and the test attributes all of that to the loss. In that run, the longest commit of the partition's window took
16.08 s, which is those 12 s and the partition's own stall of 4.03 s.

In virtual time, with 24 servers of 10 volumes each, of which 15 neighbours are lost and then 5 servers are partitioned:

| Shards | Start of the partition | Seeds | Stall after the restart, s |
|---|---|---|---|
| 2 | 12 s after the loss | 1 to 4 | **5.10**, 2.62, 2.65, 2.58 |
| 2 | 5 s later | 1 | 2.58 |
| 1 | 12 s after the loss | 1 | **7.95** |
| 1 | None | 1, 2 | **3.08**, **3.31** |

In the first run, that commit took 15.68 s, and the partition's own stall was 4.01 s.

**Not the cause in these fleets:** the [observation of an earlier lease](running-server-taken-for-an-ended-one.md). It adds a lease
to a start only while the earlier log is open, and the survivors had closed those. With one shard, each start took under 1 s.

**Not established.**

- Which change made the large test fail, if it did not only shift the seed. No small fleet was run at `3e7a045`.
- Why concurrent starts on several shards end in steps of 0.15 s. The last of 15 took 1.3 to 2.8 s, and 3.0 s in the large run.
- Why one shard exceeds the limit without a partition.
- Why the partition of 5 servers caused 12 to 24 rejoins in four runs, such as seeds 2 and 4 above. No read was wrong in them.

**Test.** `replicated_volumes_recover_if_a_partition_follows_the_restart_of_their_sets` is expected to fail.

**Attempts**, in the same fleet with two shards, seeds 1 to 4. The partition starts about 1.5 s after the last restart.

| Change | Stall after the restart, s |
|---|---|
| None | **4.99**, 2.55, 2.66, 2.60 |
| A failed attempt to close a log is repeated after 50 ms instead of 500 | **5.51**, 2.55, 2.66, **5.99** |
| That, and a restarted member answers a seal at once | 2.72, 2.55, 2.66, 2.60 |

The last row is unsafe, and only shows the cause: a restarted member first waits 1.05 s for the grants that its previous process may have sent, which moves some recoveries into the partition.
An earlier partition would still meet them. A member could skip the wait if it knew for how long that process has been gone, which was not built.
