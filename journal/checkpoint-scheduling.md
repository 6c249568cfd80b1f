# One design for all checkpoints of a server

## Problem

An independent test, by a model, found four failures with one cause: nothing bounded or ordered the checkpoints together. [The earlier change of thread priorities](overload.md) had never run against its scripts.
With it, three of the four still failed, and the throughput fell under overload. Each bug has its own entry:
[the stall after a failover](successor-stalled-after-a-failover.md), [the overload](checkpoints-after-an-overload.md), [a failed shard](failed-shard-stopped-all-checkpoints.md) and [the memory](concurrent-checkpoints-exceeded-the-memory-limit.md).

All figures are single runs of release builds, on a server with two cores and a disk cache of 4 GiB. Builds kept the machine's other cores and its disk busy.

The measured build gave a checkpoint normal priority whenever another one was queued. At 160 volumes, those threads then used 0.12 cores instead of 0.03, so the final code waits for the throttle's start. That change was not timed.

## Roofline

A profile of the saturated server, with `--file-like` data and about 5,600 commits and 4,800 reads a second:

| Part | Share | µs for each commit |
|---|---|---|
| Compression of six blocks | 14.6% | 52 |
| The kernel: sockets, the cache file and page faults | 28.8% | 103 |
| The C library, mostly copies | 6.2% | 22 |
| Everything else, in which no function has 3% | 50.4% | 180 |

The first three rows are the limit with one socket for each connection and two uploads of each block: 177 µs, or **11,300 commits a second**. The server keeps up with 4,800 (240 volumes), and
completes about 7,400 without reads. Checkpoints and cache writes take a fifth of the time. A read that misses the cache displaces about two commits.

## Design

| Part | Rule |
|---|---|
| Slots | Each class has its own FIFO queue: periodic (8 a shard, 12 in all), requested (16) and exclusive (16). A slot covers the reads and uploads. It no longer expires after 10 s, and does not cover the CAS. |
| Memory | A checkpoint reserves its read buffer before its first read, and before any segment. Memory pressure reduces no budget that it needs. |
| Stalls | A checkpoint without progress is cancelled once others wait. It then repeats the stalled request with a few bytes, and holds nothing until that succeeds. |
| Log windows | Once 8 volumes have missed the same MiB of a log entry, it is fetched once, into the segment ring. |
| Throttle | The bytes logged since the oldest waiting checkpoint was due set one rate for each volume, from 16 MiB/s down to 32 KiB/s. |
| Dirty blocks | At twice the budget, volumes above an equal share checkpoint. At three times, they stall. |
| Cache writes | Those of checkpoints' segments get normal priority while their queue is busy. |

## Rejected options

None of these was built, so the reasons are calculations.

| Option | Why not |
|---|---|
| One semaphore for all checkpoints | The volumes of a failed shard would hold it for ever, and a move would wait behind 300 snapshots. |
| A segment budget for each shard | 50 shards leave 2 MiB each, and a volume whose own keys fail still blocks its shard. |
| A separate lane for retries, with a small first segment | A recovered volume waits for the timeouts of all that still fail. Probes hold nothing, so all can wait at once. |
| Reserve the segment before the read | A batch can span two segments. A buffer that is reserved for each batch deadlocks with the segments' budget. |
| Fetch a whole entry at its first miss | In a fleet, a successor needs a fortieth of each entry, and all successors would download the whole log from one shard. |
| Cache fetched entries in the log ring | The 1.1 GB of a failed server's log would evict the server's own entries, and be evicted by them before the last volume's turn. |
| Throttle by the time in the queue | With thousands of light volumes the queue is long whatever they write, so the rate would fall to its minimum for no gain. |
| Throttle by the age of the oldest needed entry | One volume that cannot checkpoint would slow all others. It leaves the queue, so the backlog ignores it. |
| Delay a write's admission | That blocks the connection's reads, and slows bulk writes, which do not use the log. A delayed batch also absorbs later writes. |
| An equal share of dirty blocks at all times | One busy volume among 1,000 idle ones would checkpoint after every 4 MiB. |

## Throughput over load

One run of each build, in steps of 30 to 45 s. Each volume offers 20 commits and 10 reads a second. Commits are written bytes divided by 24 KiB.

| Volumes | Offered | Commits a second, before | After | GETs a second, before | After | Slowest volume after, commits a second |
|---|---|---|---|---|---|---|
| 160 | 3,200 | 3,199 | 3,204 | 58 | 57 | 16.8 |
| 240 | 4,800 | 4,805 | 4,799 | 64 | 64 | 15.6 |
| 320 | 6,400 | 4,473 | 4,927 | 540 | 129 | 12.8 |
| 480 | 9,600 | 3,011 | 3,935 | 1,398 | 619 | 5.4 |
| 720 | 14,400 | 3,102 | 3,305 | 1,597 | 1,088 | 1.6 |
| 160, after 10 to 30 s | 3,200 | 3,765 | 3,194 | 1,278 | 87 | 16.6 |
| 160, after 40 to 60 s | 3,200 | 4,279 | 3,195 | 579 | 96 | 16.2 |

The last column is a sample of 3 s. The last two rows are not comparable: the earlier run's generator kept its backlog, and the later one was restarted, so it also read no old blocks.
In the later run, the log had its usual 1.6 GB again within 30 s. The commit p99 was 232 ms and then 174 ms, against 182 ms at the start. These commits use plain connections to a sole server, which take two round trips.
The cache dropped up to 45 MiB/s before, and at most 1 MiB/s after. The peak RSS was 941 and 847 MiB.

## Five minutes of overload

| Load | Commits a second, in each third | GETs a second | Slowest volume | SIGTERM under that load |
|---|---|---|---|---|
| 640 volumes without reads, which offer 12,800 | 7,450, 6,707, 6,602 | 117, 151, 261 | 5.3, 6.7, 6.6 | 6.0 s |
| 480 volumes with reads, which offer 9,600 | 4,478, 2,589, 1,313 | 416, 1,558, 1,899 | 6.9, 3.9, **0** | 5.6 s |

**The aim of 85% of the capacity holds for commits alone, and is missed with reads.** The generator reads any block that it has ever written. After a minute those no longer fit the segment ring of 3 GiB, and the
decline starts in that second. In a repetition with 2 GiB, 2,100 of the 2,190 GETs a second were misses of single blocks, while the log and the checkpoints kept up. That is the most that the budget of clients' GETs admits at this latency.
Reads then took 1.4 s on average. They are open-loop, so they presumably fill the memory for reads, and the writes of the same connections wait behind them. The profile is flat.
What stands in the way is the CPU time of a cold read, and that nothing slows reads in favour of commits. The capacity with the same cold reads was not measured, nor was the default cache of 8 GiB.

A later run of `a024a49d`, with 480 volumes and a disk cache of 1.5 GiB on a busy machine, showed two steps:

| Second | Commits a second | Reads a second | GETs a second | Mean commit in the server |
|---|---|---|---|---|
| 35 | 4,491 | 4,816 | 101 | 205 ms |
| 93 | 1,583 | 4,781 | 925 | 531 ms |
| 124 | 688 | 4,222 | 1,456 | 279 ms |

First the reads keep their whole rate, since each volume has up to 64 in flight, and the commits get the CPU time that is left. Then the waiting reads fill their memory, 112 MiB at the end, and the server stops reading their connections.
Commits then wait in their sockets, so the server's own figure falls. Only that second step shows in virtual time: `commits_do_not_wait_behind_cold_reads_that_overload_their_server` is an expected failure.

Two fixes were rejected by calculation. Gating the reads of all volumes would fill that memory sooner. Letting a read wait with 4 KiB instead of 28 would admit about 23,000 of this load's 30,720, and flushes need the same budget.

## What each change gains by itself

Each was turned off in a temporary build, with all others on. Unless a row says otherwise, the tests are in `crates/server/tests/cluster/checkpoint_scheduling.rs`, and use virtual time.

| Change | Measurement | Without it | With it |
|---|---|---|---|
| Log windows | GETs of 40 snapshots, for 4,000 uncached writes | 2,000 or more | Fewer than 2,000 |
| Log windows | Real servers, the failover of 150 volumes at 512 MiB: the slowest 5 s once all commit again, of 3,200 commits a second | 1,283, since the throttle acts for 20 s | 3,117 |
| No memory pressure on checkpoints | Six snapshots under pressure, which take 1.05 s otherwise | 2.7 s | Below 1.26 s |
| Limits on the slots of requests | A move during 120 snapshots, which take 3.1 s | 3.1 s | Below half of the snapshots' time |
| Throttle | Bytes that checkpoints fetch, beside segment PUTs of 2 s | 235 MiB | Below 10 MiB |

The priority of cache writes, the read buffer's budget and the cancellation were not measured singly. `concurrent_checkpoints_stay_within_the_memory_limit` and `outage_of_one_shard_stops_no_checkpoint_on_another`
failed before this work, but pass with the read buffer's budget and the cancellation, respectively, turned off. The slots alone bound the first one's memory, and the second one's failing checkpoints are too small to fill the budget.
Two later tests fail without those safeguards: `checkpoints_that_wait_for_a_segment_hold_a_bounded_number_of_blocks`, with 56 MiB instead of at most 20, and `large_checkpoints_of_a_failed_shard_return_their_memory`.

## Cost at the reference load

48 volumes through gateways on three servers with four cores in all, for 25 s, alternating. Other work shared those cores, so only the pairs are comparable.

| Build | Commit p99, ms | Cached read p50, ms | PUTs a second, of all three | Cores of each |
|---|---|---|---|---|
| Before | 101, 107, 109 | 4.4, 2.2, 2.4 | 275, 275, 275 | 0.24 to 0.31 |
| After | 99, 92, 92 | 2.7, 1.5, 1.7 | 276, 274, 274 | 0.24 to 0.30 |

A cancelled checkpoint repeats its work, and leaves its segments and its probe to the next collection. While one volume's upload has stalled, each checkpoint on its shard costs one more PUT and round trip.

## Still open

- A volume that cannot checkpoint still holds the log while it commits (`log_is_trimmed_between_frequent_writes_of_a_volume_that_cannot_checkpoint`).
- Spills, history rewrites and restores take no slot, and are not cancelled. They share the segments' budget.
- On a link so slow that a segment waits 10 s for its turn, a healthy checkpoint can be cancelled once or twice. That was not measured.
