# Slow servers are judged by what their commits wait

**Problem.** On [150 servers](where-the-time-goes.md), nine were slow: six had their logs on two slow shards, and three were on slow machines. Their `store` commits took 140 to 330 ms,
their backlog grew without bound, and none moved a volume. The [rule for a slow log](placement-by-load.md) needed 250 ms and four times the median, of a signal that discards the tail:
the minimum over 5 s of the medians of single PUTs. It then moved half of the volumes every 10 s, to any server, and the emptied server was refilled a minute later.
An independent test, by a model, found it.

## The signal

| Option | Choice |
|---|---|
| The latency of PUTs | No. A commit waits for two of them and for all earlier entries, so it took about twice as long as the mean upload on those servers. It remains as `LogWrites`, since a server without commits has nothing else. |
| The clients' flush latency | No. It includes the size of a commit, and the pauses of the moves themselves. |
| The time from a small batch's enqueue to its acknowledgement | Yes, for each class. It is measured inside the server, so a slow client causes no move. |
| That time alone, without the stalls | No. A request that waits in the socket of a stopped process is not enqueued yet, and reads have no commit. |

Each second yields its 90th percentile. A median discards the tail again, and the 99th percentile of one second is a single entry.

## The rule

All four signals go through one rule, in `delays.rs`. Each second adds `value / limit - 1`, limited to between -0.5 and 1, to a sum that cannot be negative. At 4, the server is slow.
So a move happens once the waiting has cost more than the move's pause would: after 4 s at twice the limit, after 20 s at 1.2 times, and never for one pause of any length.
A fixed threshold for a fixed time was rejected after a replay on the 150 servers: 2.5 times the median for 15 s found three of the nine only after about 50 s, and twice the median for 10 s found 24 others.

A server reports its last 30 seconds, and the limit of each second comes from the others' values of that same second, or from their mean if that is higher.
One figure for each server does not suffice: after a slow period of the whole store, a server's own history still has that period, while the others' figure has fallen. The mean covers rare stalls of all servers, which leave each second's median at zero.

A server that was slow in the last minute counts as infinitely slow in the others' median. So the limits rise as servers are emptied, and at half of them no further one is.

Servers of format version 4 report no seconds. Their commit waits are estimated as twice their log writes, like those of idle servers. They know no quarantine either, so until version 5 is
active, a quarantined server reports log writes of 10 s. The tests of this are unit tests.

## What follows

| Decision | Reason |
|---|---|
| All affected volumes leave, in batches of 32 without a delay | Half every 10 s takes a minute for 40 volumes. |
| But only half, with a new measurement, if the server has twice the others' traffic | That traffic may be the cause. The volume that causes most of it leaves last, since it would make each target slow in turn. |
| No target on the source's log shard | It is about to find itself slow. |
| A quarantine of 1 to 16 minutes, and then a trial with four volumes | An empty server cannot show that its commits are slow. |
| The empty server rejoins with a log on a shard whose probes are fast | The shard with the fewest logs would be the slow one. The fence is atomic with the check that no volume is owned or being acquired. |
| A starting server probes no shard | That would add 3 s to each start. Its slow renewals lead to the same relocation a few seconds later. |
| A batch waits 3 s for its moves, which then continue beside later batches | A move that waited for a failed shard held the next batch for 30 s. `move_that_waits_for_its_shard_delays_no_later_batch` tests it. |

One wrong guess: a shard first counted as slow at 1.25 times the fastest one. With a jitter of 400 ms on all shards, an idle server then relocated its log for nothing. It now takes 1.5 times the median.

## Results

Real processes of a release build on five cores, which servers, shards and clients shared, on a busy machine. "Before" is `bd374b6c`. Every read was correct.

One shard of four is stopped for about 130 ms of each 170 ms, under 8 servers with 10 volumes each. One run of each row:

| Load | Commit p99 before the fault; in its first 10 s; in its last third (ms) | Moves |
|---|---|---|
| Even | 162 (the generators' start); 1,153; 87 | 20, and 2 relocations |
| Skewed, for 110 s | 89; 484; 83 | 20, 2 relocations, and 21 to refill those servers |
| Skewed, with the Amazon S3 profile | 123; 492; 109 | 20, 2 relocations, and the first one of the refill |
| Even, with three servers of `a43bc3ed`, one of which has its log on that shard | 89; 1,319; 2,810 | 10, and 1 relocation. The old server kept its volumes, and none refilled the emptied one within the 50 s. |

The volumes left 4 to 6 s after the fault began, and their servers rejoined 7 to 8 s later. A refill's move of a volume whose own shard is the slow one probably explains commits of up to 1.1 s.

| Other loads | Before | After |
|---|---|---|
| One of six servers stalls: the worst p99 of four patterns (ms), with 12 moves each | 102 | 103 |
| Amazon S3 profile on three servers, without a move in any run: p99 (ms) | 136, 183 | 198, 141, 197 |
| A server beyond its capacity, with saturated clients: busy volumes that left; p99 (s) | 17; 8.0 | 22; 6.8 |
| Skewed load on three servers: commit p99 (ms) | 134, 101, 83 | 180, 85, 91 |
| Its read p50 (ms) | 5.0, 4.9, 1.7 | 9.8, 1.7, 2.7 |
| Its PUTs a second, and cores of the three servers | 282 to 284; 1.37 to 1.45 | 283 to 284; 1.27 to 1.39 |

The machine's noise exceeds any difference in these rows. The p99 followed the generators' lateness, where that was printed.

In virtual time (`fleet/slow_servers.rs`), 36 servers with shifting noise, one slow shard and one slow machine make 20 moves, which are those four servers' volumes. The p99 is then 97 ms.

The 90th percentiles of 18 real servers, for each 5 s, suggest that the limit is not too low. The median server had about 90 ms, so the limit would have been 135 ms. Three servers on one shard
had 108 to 177 ms for 40 s and then recovered, which by estimate stays below the threshold. The gain of each part of the rule by itself was not measured.

## A test that missed its limit

`volumes_leave_a_slow_shard_and_its_servers_return_on_others` failed in most seeds, since the p99 of the remaining servers rose from 51 to up to 70 ms. The cause was [the pacer's burst](burst-of-the-pacer.md).

A server that suddenly becomes slow still keeps its volumes for the seconds that the rule needs, and `volumes_leave_a_suddenly_slow_server_within_3_seconds` is expected to fail.
It is stopped for half of the time and has 300 ms of jitter, and the p99 from 4 to 10 s after the onset is about 800 ms. A faster rule was not tried.

## Needless moves under mild noise

`only_the_slow_servers_of_a_fleet_with_shifting_noise_lose_their_volumes` allows 25 moves, and the slow servers have 20 volumes. After [the secondary shard's baseline](secondary-shard.md) changed, its seed made 26.

| Seeds 1 to 6 | Moves | p99, ms |
|---|---|---|
| With that baseline | 26, 20, 20, 20, 20, 20 | 86 to 98 |
| Without it | 20, 20, 20, 25, 20, 20 | 77 to 97 |

Leaving out the count of running acquisitions changed no count. So the baseline only changed which seed has the further moves. For one commit, the test was an expected failure for exactly 26 moves; that is reverted.

**Cause.** The log of the rebalancing shows a fifth server with the reason `Slow(Stalls)` in each of the three seeds, out of ten, that had further moves. No shard's jitter was involved. That server had drawn stalls of nearly 28 ms
about every 230 ms, and measured 9 to 10% of the time, against the lowest limit of 8%. The excess accumulated within 15 to 30 s. The rule ignored the length of the stalls, although an excess of under 40 ms in the commits' waits moves nothing.

| Option | Choice |
|---|---|
| A lowest limit of 12% for all stalls | No. One stall of 100 ms in each second triples the p99 of `store` commits, and would move nothing. |
| Weigh each stall by its length, or subtract an allowance for short ones | No. That also lowers the others' median, so a fleet with short stalls everywhere would get a lower limit. |
| **A lowest limit of 12% in each second whose longest stall is under 40 ms** | Yes. No request waits long then, so only the lost capacity counts. |

The 12% are a judgement: 16% would, by estimate, take 9 s instead of 4 to find a server that stops for 30 ms of each 100. The first two options were rejected by reasoning, not by measurements.

**Tests.** With the seeds 1 to 12, the fleet test now makes exactly 20 moves, and its p99 is 85 to 98 ms as before. `short_stalls_make_a_server_slow_only_at_a_higher_fraction` tests the rule.

**Cost.** A server that loses 8 to 12% of its time in short stalls keeps its volumes, though it still gets no others. Its `replicated` commits and cached reads can wait for up to 40 ms.

**The other fleet tests** were then run with five further seeds each, to find outcomes that depend on the draws; the test of a slow shard had 40. None changed its outcome. But only 6 of 12 seeds showed the stall that
`replicated_volumes_recover_if_a_partition_follows_the_restart_of_their_sets` expects, so it now tries 16 instead of 4. The tests on saturated shards have [their own record](slow-recovery-of-saturated-shards.md).

## Limits

- The volumes of a server of format version 4 stay on a slow shard until that server is upgraded.
- A slow path between a gateway and its server is no signal.
- A server relocates its log only once it owns no volume. Unused volumes delay that until their release, and `replicated` ones that need not move prevent it.
