# Commits stay slow after an outage of shards with little bandwidth

Superseded by [One scheduler for each shard](shard-scheduler.md).

**Found by** the [first fleet runs](fleet-first-runs.md). This is fixed in part.

**Cause.** The backlog of reads competes with the log. A slow log entry lowers only the limit of segment uploads, and each server
may always have 48 reads in flight.

**Attempts**, with one run each of `commits_end_soon_after_an_outage_of_slow_shards`, whose outage lasts 30 s and whose limit is 35 s:

| Change | Median commit | Longest | Result |
|---|---|---|---|
| None | 34.2 s | 47.6 s | |
| A slow log request also lowers the limit of reads, down to one | 5.5 s | 31.6 s | Rejected: by the code, a store that is merely slow would get one read at a time for ever, and one failing GET could block all others. |
| The same, only for 60 s after an outage | 6.8 s | 35.5 s | Above the limit, and not adopted at first. |

The second copy of each log entry then made `commits_and_leases_recover_on_shards_that_an_outage_has_saturated` fail in five of
six seeds (medians of 10.0 to 11.0 s, against 10). So the last change was adopted, with a floor of two reads: 7.3 to 9.3 s in eight seeds.
Its cost is that reads yield to a slow log for 60 s after an outage. A floor of one, a slower growth of the limit, and periods of 10 or
20 s were no better.

**Still open.** On the slower shards, the longest commit takes 33.5 to 37.5 s, and commits take over a second for 30 s after the outage.
The expected failure now expects the latter, since the former no longer fails reliably; its limit of 35 s is checked after that. In one or two of six seeds of the faster test, with or without the change, one commit took
about 60 s; that is not diagnosed.

In 24 seeds of the faster test at `be673aa`, the longest commit exceeded 40 s in eight, with at most 54.5 s.
`no_commit_starves_on_shards_that_an_outage_has_saturated` expects that. The median was 5.8 to 11.1 s, and above that test's limit of 10 s
in two seeds, so a change that shifts its seed can fail it.

A slow server also kept its volumes, until [rebalancing measured lateness](placement-by-load.md).

## The longest commit no longer exceeds its limit

`no_commit_starves_on_shards_that_an_outage_has_saturated` was an expected failure, since a quarter of the seeds had a commit of over 40 s. After the fixes of
[paused moves](pauses-in-an-outage.md) and the others of format version 5, none of the seeds 0 to 63 has one: the longest commits took 31.9 to 38.9 s. Which change did that was not isolated.
The test now requires that limit, with the same 16 seeds.

## Half of the servers never yielded

**Cause,** by reading. A recovery began, and a delay was measured, only with a server's own writes of its log. With two shards, each server has no log on one of them,
and sent at least 24 reads at once to it, whatever the others' commits waited. On its log's shard, a backlog of reads was always overdue, and so stopped yielding. And the reference was the mean
before the outage, which already included the queue. In `backlog_of_other_servers_reads_yields_to_commits_after_an_outage`, such readers delayed a commit by 7.7 s.

**Fix.** Any open circuit breaker starts a recovery. Reads, log entries and renewals each detect a standing queue: six consecutive small requests exceed the lowest upper quartile of any 16.
A delay that outlasts 24 times its own length becomes the new reference, which replaces the rule for overdue reads. Only renewals are hedged beside such a queue.
That commit now takes 0.22 s, and the reads get 78% of their former throughput.

| Version, in virtual time | Shards of 1.6 MB/s: median commit; longest, s | Shards of 0.93 MB/s: seeds without a commit of over 1 s after 45 s | Longest read on a store that becomes slower |
|---|---|---|---|
| Before | 6.7 to 10.4; 35.4 (14 seeds) | 0 of 1; until 65 s | 4.1 s, as recorded earlier |
| Four consecutive requests above the lowest latency; a new reference after 2 s | 4.9 to 9.0; 35.5 (12) | 2 of 8 | 8.4 s: the renewals still reported a queue |
| The same, and never a new reference | 4.8 to 9.0; 35.5 (8) | 2 of 8 | |
| Quartiles; a new reference for all kinds after 12 round trips, and then fast growth | 4.4 to 8.2; 32.8 (8) | 0 of 8; until 62 to 64 s | 3.4 s |
| The same, with hedges | | 0 of 8; medians of 8.9 to 11.1 s instead of 8.3 to 11.6 | |
| After 21 round trips | | 3 of 6 | |
| **After 24 times the delay** | 4.6 to 9.3; 34.4, and **41.1 in seed 20** (64) | 0 of 1; until 55 s | 3.5 s; the median fell from 0.8 to 0.12 s |

The lowest latency as the reference was dropped by reasoning: on a store whose ordinary latency varies fivefold, most requests exceed it. The gain of the suppressed hedges is within the noise of the medians.

**What stands in the way.** A trace of one seed on the slower shards shows that the commits alone fill them for 11 s after the outage, with 1.2 to 1.6 MB/s of log entries, while the reads are at their lowest limit.
So the median cannot fall much further. Later, commits still took over a second in episodes in which the reads were at that limit too. Their cause was not isolated; that load has commits of 2.8 s
even before the outage. `commits_end_soon_after_an_outage_of_slow_shards` remains an expected failure.

**A commit can still starve.** In seed 20, the longest commit took 41.1 s, which exceeds the limit of `no_commit_starves_on_shards_that_an_outage_has_saturated`. That test has seeds 0 to 15. The cause was not traced.

**Tests.** `commits_and_leases_recover_on_shards_that_an_outage_has_saturated` again limits the median in each seed. The ignored expected failure for that median is deleted: none of 64 seeds shows it, though its 256 were not run.

**Cost.** After an outage, reads on a shard that has become slower for another reason run one at a time for up to 24 times that additional delay.

## The margins after the fixes of hangs

At `9accf895`, `no_commit_starves_on_shards_that_an_outage_has_saturated` failed with a median of 10.9 s in seed 6. The suspect was [the later detection of a queue](stalls-limited-reads-after-an-outage.md).
Three rules for it were compared on a development tree, in the seeds 0 to 31:

| A run of delayed requests is a queue | Mean of the medians, s | Highest median, s | Longest commit, s |
|---|---|---|---|
| At once, as before | 7.17 | 8.6 | 36.7 |
| **Once one was sent after the first had completed** | 7.29 | 8.8 | 36.1 |
| After 1.5 times the base latency | 7.27 | 8.7 | 36.1 |

The last two rows omit seed 13. So that rule costs about 0.1 s, and does not explain the failure. **No fix was made for it.** Later changes altered the random draws, and at `73030edf` the seeds 0 to 47 have medians of 4.8 to 9.6 s.
Seed 35 has a commit of 42.6 s, outside CI's 16 seeds. Any change of timing can still fail that test.

**A read can starve too.** In seed 13 of that tree, with either new rule, a read from just before the outage had no answer after 120 s. Its volume committed again within a second of the outage's end, but completed few reads.
Two attempts to rebalance it timed out after 30 s, and the third moved it 86 s after the outage. No store request or fetch was older than 3 s at the timeout. Where that read waited was not found, and none of the 48 later seeds shows it.

## Why single requests took so long

A trace of each store request and of each client's operation, in the seeds 35 to 39, explained both. Backoffs, timeouts and the order of the queues were the guesses, and none was the cause.

**The scenario.** Its rolling restart overlaps, so all eight servers are down at once for several seconds. In the traced seeds, the first one to return acquired nearly all 64 volumes, and its log's shard carried all commits.

**The commit** of 42.7 s ended 0.9 s after the outage. It had been due 12 s *before* the outage, in the restart. After the restart, the backlog of reads filled the shard's queue, and the log's large entries got about a sixth
of the bandwidth, were hedged, and timed out. Reads yielded to a queue only within 60 s of an outage, and otherwise only once 30% of all attempts were slow, to which the few entries hardly contribute.
The commits that the outage so inherited also explain the medians of 10 s.

**The read** was no rare event. In each of those seeds, reads from the outage's start waited for 100 to 110 s, until the load had ended. Each delayed request lowered the limit of reads by 0.5, and the log alone sends 88 a second.
So each short queue cut the limit to its floor, from which it took 5 s to recover. The reads got about 100 GETs a second of the 300 that the shard could serve, and the clients sent 190.

| Seeds 35 to 39 | Median commit, s | Longest commit, s | Longest read, s |
|---|---|---|---|
| Before | 7.1 to 10.4 | 42.7 | 100 to 110 |
| A: a slow entry beside a queue of reads caps the reads at their usual minimum for 2 s | 7.5 to 8.6 | 32.9 | 108 to 115 |
| B: a queue halves the limit of reads, once in a round trip | 7.8 to 10.4 | 42.7 | 78 to 96 |
| A and B | 7.5 to 8.2 | 33.8 | 90 to 99 |
| **A, and B with a factor of 0.7** | 7.6 to 8.6 | 32.6 | 84 to 96 |
| The same, with twice the growth | 7.7 to 8.8 | 32.6 | 80 to 91 |
| A slow entry starts a recovery, as an outage does; only other priorities' attempts count once in a round trip | 6.8 to 7.4 | 32.7 | 114 to 118 |

Faster growth raised the median commit after the recovery from about 80 to 95 ms. The last row would also cut the reads to half a request on a store that merely becomes slower.
Serving the oldest read's next GET first was rejected by estimate: a volume's 64 pending reads need the same GETs in any order.

**Result.** The seeds 0 to 40 have commits of at most 33.4 s, and longest reads of 58 to 106 s. Their medians are 4.3 to 8.6 s, except for 9.8 s in seed 33, against a limit of 10.
There the commits alone fill the shard for 11 s, and entries that its full queue has dropped delay all later ones. So other random draws can still fail that limit, though none of these seeds does.

**Tests.** `backlog_of_reads_yields_to_a_backlog_of_commits_without_an_outage` takes 6.5 s, and 9.2 s without the fixes. `reads_use_the_spare_bandwidth_beside_frequent_commits_after_an_outage` has 270 reads a second, and 89 without them.

**Cost.** While the reads catch up, the median commit takes about 80 ms instead of 65. Neither rule acts without a standing queue at the shard. Nothing was measured on real processes.

**Still open.** The reads now fill that one shard, which serves little more than they demand. The volumes do not leave, since their moves time out after 30 s, probably behind checkpoints of the lowest priority.
`reads_end_soon_after_an_outage_of_saturated_shards` is expected to fail.
