# Placement by measured lateness and cost

Partly superseded by [The fleet with slow machines](fleet-with-slow-machines.md) and [Slow servers](slow-servers.md).

**Problem.** Rebalancing compared volume counts, and moved one volume in about 5 s. Tests with real processes showed three failures:

- One server of six stopped for 300 ms of each second. Its volumes' commit p99 stayed above 300 ms, and nothing moved.
- A server at 100% CPU kept 40 busy volumes beside three idle servers, and its commits fell 14 s behind within 30 s.
- A restarted server had 18 volumes instead of 40 after 37 s.

A server with three unused volumes also gave away its only active one, since unused volumes counted but could not move.

## Measurements

| Signal | Options | Choice |
|---|---|---|
| Stalls | The clients' commit latency; the answer time of pings; a timer on the request threads | The timer, every 10 ms. Commit latency mixes classes, commit sizes and slow replica peers, and an emptied server has none, so it would look healthy at once. Pings twice a second miss most stops of 30 ms. |
| Own load or a stop | A threshold of utilization; the process's CPU time during the delay | The CPU time is subtracted from each delay. Otherwise a saturated server gives away all its volumes, saturates its targets, and the load oscillates. |
| Path to the store | The latency of log entries; also that of lease renewals | Both. An idle server writes no entries, so with entries alone it would look fast on a slow store. |
| Cost of a volume | CPU time for each task; a model of its requests and bytes | The model, scaled by the process's CPU time up to four times. Entries and checkpoints are shared between volumes, and the simulator has no CPU time. |

A source uses its *sustained* lateness: the last 5 s without their worst second, so one pause moves nothing. It compares that with the median of the others' *usual*
lateness, the higher one of the means of 5 s and 60 s. Comparing sustained with sustained lateness would move volumes under rare long stalls of all servers, since the
median server then reports zero. The mean of 60 s is also the hysteresis that keeps a recovered server empty.

## The rule

`placement/planning.rs` has five reasons in a fixed order. One weight that adds a volume's cost to its count was rejected: a burst of one volume would push its idle
neighbours away, and they would return after it. So cost matters by itself only above 40% of a server's CPUs. Below that, counts decide how many volumes move, and cost decides which.

The limit for the cluster needs no coordinator and no store request. Each server reports its moves of the last 10 s, and a source extrapolates those and the number of
other sources from its sample of 16. It is an estimate, so servers that start in the same second can exceed it.

A round asks 3 servers, and 16 only if that sample justifies a move. A server of format version 3 reports no load. It takes surplus volumes and those of a slow server,
but is no evidence that another server is slow. It still moves its own surplus to an emptied slow server, one volume in 5 s, until it is upgraded.

A failover still ignores load, since all servers must choose the same successors. A slow successor passes its share on in its next round.

## Results

In virtual time (`fleet/rebalancing.rs` of the cluster tests), with a store latency of 50 ms:

| Scenario | Result |
|---|---|
| One of ten servers stops for 30 of 100, 300 of 1,000 or 1,200 of 2,000 ms | It is empty within 15 s, after one move for each of its 6 volumes. The `store` p99 is then 51 ms, as before the fault. |
| Random stops of 20, 100 or 300 ms on all servers; one pause; a store latency of 400 ms | No move |
| Two of six servers with 40 volumes each are killed, and return | 37 to 45 volumes each after 30 s, with 78 moves |
| A rolling restart of those six | 37 to 45 volumes each after 30 s |

With real processes, a debug build and a saturated machine, so that no latency is comparable. Each is one run:

| Scenario | Result |
|---|---|
| One of six servers stops for 300 of 1,000 ms | All 12 volumes left, but only after about 22 s. The server measured stalls of 26%. The others stalled too, which probably raised the limit of four times their median above that. |
| Two of six servers are killed, and return after 12 s | 37 to 43 volumes each after about 41 s, and 25 to 54 after 31 s. Each source reported stalls of 10 to 50%, and none moved volumes for that reason. |
| One of four servers has all 40 busy volumes | It started a batch of 8 `Busy` moves. The run was ended before it had a result. |

So the goals of 15 s and 30 s are met only in virtual time. A limit of 8% plus twice the median should react sooner among noisy servers, but was not tested.

## Limits

- A server whose log entries are slow, but not its renewals, shows nothing once it is empty. It receives volumes again after a minute, and loses them 30 s later.
- A slow replica disk is no signal here, and an emptied server remains a replica peer of others.
- The preference for a warm cache knows only the previous owner, and only while the volume has had an owner ever since.
