# One scheduler for each shard

## Problem

In an outage of 30 s, three servers sent 342 MB/s to the failing store, against 70 normally: log entries were exempt from all limits, and each
was retried four times a second. Afterwards, under a limit on requests, the backlog and the checkpoints crowded out clients' reads. On shards of
1.6 MB/s, single commits took a minute. Five mechanisms decided what was sent: a limit for each class, a window for each class and shard, an
exemption for logs, permits for fast retries, and a rule for the 60 s after an outage.

## Design

| Question | Options | Choice |
|---|---|---|
| How do priorities share a shard? | One window with strict priority orders only one server's requests. | A limit for each priority, and a lower threshold of failures for lower ones. One server's checkpoints then also yield to another's reads. |
| What does the breaker block? | All requests: a few failing keys on an idle shard would block healthy ones. | Only retries. Reads and writes have separate breakers, since a store can refuse only writes. |
| Which request is the probe? | The oldest: its key may fail for ever. | A random one, at an interval that grows with its size. Lease renewals always go. |
| Which throttled entry is retried first? | Four permits for fast retries. | The queue keeps a commit's position. Only throttling lowers that limit. |

## Attempts

The saturated fleet is `create_saturated_fleet`: 8 servers on 2 shards of 1.6 MB/s, in virtual time. Each row has 4 to 8 seeds, so small differences mean
little. From the third row on, peers confirm the reads, which removes their GETs.

| Version | Median commit in the outage's minute | Longest commit |
|---|---|---|
| Priorities, breakers and slow start | 6.0 to 9.7 s | 58 s |
| Reads fall to one, and grow by 0.1 for each success | 5.5 to 8.8 s | **93 s** |
| A priority for the reads of a paused volume's checkpoint; limits below 1 | 6.2 to 8.5 s | 64 s |
| The same, with growth of 0.02 | 4.7 to 7.6 s | **92 s** |
| No shared GET has the lowest priority, and an urgent checkpoint has its own memory budget | 5.6 to 10.6 s | 33 s |
| The same, with reads down to 0.25, and 15% instead of 30% of delayed writes as the signal | 4.6 to 9.2 s | 33 s |

In one noisy run each on real processes, the traffic of `replicated` volumes to a failing store fell from 211 to 4 MB/s.

**The starved commit was a priority inversion.** Restraining the reads made it longer, which refuted the guess that it waited for the link. By the code, a moving
volume's checkpoint joined a queued prefetch, or waited for the memory that queued GETs held. The two fixes were not measured separately.
So prefetching has the priority of clients' reads, which join it, and speculative prefetching is dropped instead of queued.

**The reference for a delay.** Twice the lowest latency ever seen gave the shortest recoveries. But a real store's ordinary tail exceeds that, which would
hold the reads near their minimum for a minute after every outage. The reference is the mean before the outage, although on these shards that is already high.

**The threshold of background work.** With a limit of 100 requests a second, a client that needs 50 and 500 background readers, the client's p99 was 410 ms
at a threshold of 10%, 180 ms at 5% and 60 ms at 2%. At 2%, sporadic errors would hold checkpoints at their minimum. At 5%, a lowest limit of 0.25 instead of
0.125 gave 347 ms.

That threshold first counted slow requests too. Background work then yielded to its own slow segments, and `gc_of_many_busy_volumes_does_not_wait_for_all_their_turns`
failed. It now counts only throttled requests, and the test passes.

**A compaction's requests** now use the limited retries of other jobs, so `gc` ends if they keep failing for 60 s outside an outage.

## Results on real processes

Three servers with 40 skewed volumes each, a release build, an outage of 30 s, and one run each on a machine with a load average of 28. All reads were correct. Commits and reads
were normal again 8 s after the outage for `store` volumes, against a goal of 6 s and 11 s before. `replicated` ones were normal at once, and their backlog was stored within 15 s.
In virtual time, `fleet/outage_recovery.rs` requires 6 s for both classes, and 10 s under a limit of 1.5 times the load's requests.

## Costs and limits

- The 33 s above are optimistic. In 30 seeds on later code, the longest commit exceeded 40 s in 8 and reached 46 s, so that remains a known issue. The worst median was 9.4 s. It exceeded 10 s in one of about 60 later runs,
  against three of ten without the scheduler, so that remains a known issue too.
- `commits_end_soon_after_an_outage_of_slow_shards` still fails. On its shards of 0.93 MB/s, commits take 2 to 3 s even before the outage. The best setting
  settled after 43 to 57 s, against a limit of 45.
- A cache that cannot hold an outage's writes makes reads and checkpoints fetch them. No priority keeps those reads fast under a limit that is below their rate.

## Reads that starved after an outage

On [18 machines](fleet-with-slow-machines.md), single reads took 15 s long after an outage. For 60 s after one, any delay of the log's writes lowered the limit of clients' reads to
half a request, even if a slow machine or a slower store had caused it. Then fewer reads cannot end the delay, so the limit stayed there.
An independent test, by a model, showed that in virtual time, with a store whose latency rises from 50 to 120 ms 15 s after an outage. The fleet was not run again, so its cause is inferred.

Reads now yield only until the first of their queue has waited a multiple of those writes' latency. On a saturated shard that latency is seconds, so they yield as before.

| Multiple | Uncached reads on the slower store: median; longest, s | The saturated fleet, 8 seeds: median commit; longest commit, s |
|---|---|---|
| None | 30.1; 46.8 | 6.2 to 9.2; 43.8 |
| 8 | 1.3; 7.0 | 6.3 to 8.8; 42.5 |
| **4** | 0.8; 4.1 | 6.3 to 9.2; 41.4 |
| 2 | 0.4; 2.5 | Not measured |

Such a read needs several GETs, since the test's servers cache no map page. With 4, the saturated fleet had commits of over a second for 59 to 60 s of the outage's minute, against 54 to 60.
