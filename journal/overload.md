# A server with more load than CPUs

Partly superseded by [One design for all checkpoints of a server](checkpoint-scheduling.md).

## Problem

[260 `store` volumes with file-like data](cpu-time-of-a-commit.md#ten-minutes-with-file-like-data) on two cores failed after 520 s, and the error's text was lost.
So a wrong read was not excluded. An independent test, by a model, repeated the run with 130 volumes on one core, a release build and a disk cache of 2 GiB.
A memory limit of 900 MiB divided the budget of dirty blocks by four, which made the run short enough for the in-memory store.

| Time, s | Commits a second | Checkpoints a second | GETs a second |
|---|---|---|---|
| 26 | 1,631 | 7.6 | 266 |
| 88 | 1,609 | 0.4 | 926 |
| 169 | 542 | 0.3 | 990 |
| 291 | 0 | 0.1 | 339 |

**The error was `an operation timed out after 120s`, and no read was wrong.** The original time agrees: at 120 blocks a second, a volume reaches its stall limit of
49,152 dirty blocks after 410 s, and the timeout adds 120 s. The repetitions that seemed to hang were presumably still deleting their volumes: this run also ended over two minutes after its last commit.

## Cause

1. The background threads have nice 10, so they get a tenth of a busy core. Their blocking threads, which write the disk cache, inherit that and add 10 again.
   At nice 19 they got almost nothing, and the cache dropped 1.7 GB.
2. A checkpoint then needed a GET for each log entry with a few of its blocks, instead of a read from the page cache. So it became many times as expensive, on a starved thread.
3. Checkpoints that outlast their slots run all at once. Their buffers and the index of dirty blocks raised the RSS until the memory pressure began, which cut the budget of GETs to a quarter.
4. All volumes reached their stall limit. Even with an idle CPU, the server then finished one checkpoint in 10 s.

## Options

| Option | Verdict |
|---|---|
| Stall writes before a needed entry leaves the cache | Not built. It would also stall a server without a disk cache, or one whose segments' shard is slow, where GETs are the better choice. |
| A higher priority for all background work | Not built. Backups, collections and compaction would take a third of a busy server. |
| Raise the priority of a thread when it lags | A process without `CAP_SYS_NICE` cannot. |
| Urgent checkpoints on the auxiliary thread | Not built. Urgency is the normal state of a dense server, and `replicated` commits can wait for that thread. |
| **A checkpoint moves to threads of normal priority 2 s after it was due, and the cache writes of log entries always run there** | Chosen |

The new pool has as many threads as the requests, so it gets up to half of a saturated server. The simulator's platform has no priorities, so its schedules do not change.
The cache writes of segments keep nice 19: a dropped segment costs one GET for a read, but makes no later work more expensive, and bulk writes would compete with them.

## Results

Release builds, one run each, on a machine whose other cores were busy. The two parts of the change were not measured separately.

| Load | Build | Commits a second | Checkpoints a second, at the end | GETs a second, at the end | Peak RSS, MiB |
|---|---|---|---|---|---|
| 300 volumes on two cores for 70 s, which asks for 6,000 commits a second | Before | 4,393 | 0.8 | 2,443 | 847 |
| | After | 5,090 | 22.7 | 905 | 715 |
| 130 volumes on one core for 150 s, through gateways | After | 2,599, which is all | 11.6 | 409 | 529 |

The last run had a commit p50 of 138 ms and p99 of 699 ms, and all of its data was read back correctly.

**Nine minutes, with a falling load.** 180 volumes asked one core for 3,600 commits and 1,800 reads a second, and 110 of them stopped after 420 s. All reads were served and correct,
no operation timed out, and the peak RSS was 766 MiB. But the commits fell from 3,200 a second in the first 35 s to between 1,100 and 2,000, while the GETs rose to 1,800 a second:
the cache of 2 GiB was too small for the segments, and dropped some. So **the server keeps about half of its initial throughput**, not all of it. Giving the writes of
segments normal priority from outside, during that run, lowered the GETs by a third and gained no commits. Within 30 s after the load had fallen, a commit took 73 ms in the server again.

## Cost at the reference load

Three servers with 40 volumes each and plain connections, for 15 s, alternating. Builds kept the other cores and the disk busy, so only the pairs are comparable.
The later build also has [the earlier interval of log states](put-rate.md), which explains its PUTs.

| Class | Build | Commit p50; p99, ms | Cached read p50, ms | PUTs a second, of all three | Cores of each |
|---|---|---|---|---|---|
| `replicated` | Before | 5.6, 7.3, 7.7; 27, 28, 31 | 1.9, 2.6, 3.1 | 47, 46, 44 | 0.50 to 0.59 |
| | After | 6.4, 7.8, 8.1; 28, 29, 30 | 2.2, 3.0, 3.1 | 46, 49, 49 | 0.48 to 0.55 |
| `store` | Before | 131, 130, 129; 154, 157, 168 | 2.6, 2.2, 1.6 | 287, 284, 287 | 0.32 to 0.43 |
| | After | 131, 138, 130; 153, 221, 157 | 2.1, 4.9, 1.7 | 285, 284, 284 | 0.32 to 0.43 |

The `replicated` p50 was 0.4 to 0.8 ms higher in each pair. It also rose from run to run, and the later build always ran second, so that cost is not established.

## A kill at high density

File-like data through gateways for 30 s, on three servers with two cores each, one run each. Every read was correct, and so was all data that was read back afterwards.

| Load | Commit p50; p99 before the kill, ms | Longest commit | Afterwards, on two servers |
|---|---|---|---|
| 300 `replicated` volumes | 6 to 7; 16 to 21 | 0.98 s | Through the store: a p50 of 72 to 80 ms, and a p99 of 86 to 147 ms |
| 480 `store` volumes | 94 to 140; 122 to 254 | 4.7 s | 8,828 of 9,600 commits a second over the run, so the backlog grew |
| 360 `store` volumes | 101 to 191; 162 to 395 | 4.8 s | 6,794 of 7,200 |

In both `store` runs, the surviving servers used only 0.7 to 1.2 cores on average, while the gateways, the generator and the store shared six cores with other work. So those runs do not show the servers' limit.
