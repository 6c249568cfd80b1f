# 400 volumes on two cores

Partly superseded by [The CPU time of a replicated commit](cpu-time-of-a-commit.md).

## Problem

At 20 commits a second for each volume, two cores carried 240 volumes with a p99 below 85 ms. With 320 the p99
was above 100 ms, although the server used only 1.3 cores.

## Roofline

8,000 commits a second leave 250 µs of two cores for each. A commit and its half a read wake a connection about four
times. A profile with 240 volumes, on a loaded machine, gave the request threads 290 µs:

| Part | Share |
|---|---|
| Sending and receiving, the loopback's delivery included | 30% |
| Compressing six blocks | 7% |
| Other system calls, interrupts and page faults | 10% |
| Everything else in user space, where no function but `memmove` and the allocator exceeds 2% | 53% |

The first two rows, about 110 µs, are the limit with one socket for each connection. The last row is spread over small
functions that first touch some state of the connection or the volume, so it is presumably cache and TLB misses. The virtual
machine has no hardware counters to confirm that.

## The tail is the kernel's placement of threads

If no CPU is idle, both request threads can end up on one CPU while a background thread has the other. Policies set from outside,
with 260 volumes, one run of 18 s each on the loaded machine:

| Policy | p99 ms | Run-queue wait of each request thread, s | User time, s |
|---|---|---|---|
| None | 117 | 1.6 | 12.6 |
| Each request thread pinned to a CPU | 68 | 0.5 | 11.7 |
| The background thread as `SCHED_IDLE` | 85 | 0.5 | 13.2 |
| Transparent huge pages in all processes | 354 | 0.8 | 8.5 |
| Those, and pinning | 126 | 0.6 | 9.2 |

A thread inherits its creator's affinity, and request threads start several others. So a thread is pinned only while it sleeps.
That costs two system calls for each sleep, which were 7% of the server's time with 40 volumes: it used 0.37, 0.36 and 0.39 cores,
against 0.30, 0.33 and 0.30 at `9dea559`. So only a thread that is awake for a fifth of the time is pinned. Servers with more than four
CPUs, or with a CPU quota below their number of CPUs, are not pinned; the gain was measured only with two.

## Result

Three alternating runs on an otherwise idle 32-core EPYC virtual machine with touched memory, with four benchmarks side by side.
The runs are shorter than one checkpoint period, but include most volumes' first checkpoint.

```sh
SERVER_CORES=0-1 STORE_CORES=2 CLIENT_CORES=3-5 scripts/run-benchmark reference --volumes 400 --duration 22s
```

| Version | Volumes | p99 ms | Cores | RSS MiB |
|---|---|---|---|---|
| `9dea559` | 320 | 133, 229, 106 | 1.32, 1.30, 1.27 | 643, 636, 623 |
| `d8caf39`, with the changes below | 320 | 129, 180, 186 | 1.34, 1.38, 1.36 | 610, 609, 631 |
| The same with pinning | 320 | 69.6, 70.2, 69.9 | 1.48, 1.52, 1.46 | 596, 595, 601 |
| `9605a25`, which always pins | 320 | 68.0, 67.6, 66.9 | 1.50, 1.56, 1.47 | 609, 605, 591 |
| The same | **400** | **70.9, 70.7, 70.7** | 1.75, 1.78, 1.68 | 637, 637, 638 |
| The same with huge pages in the server | 400 | 72.8, 71.1, 68.5 | 1.68, 1.64, 1.66 | 648, 683, 661 |

400 volumes cause 153 to 162 PUTs a second.

## What gained little

- **Fewer cache misses for each wake-up**: read buffers that connections share, a reply queue in one allocation, flushes without a
  task, and one task that polls 64 sockets for partitions. I expected 10% to 15% of the CPU time. The second row shows none
  against `9dea559`, although it also contains that period's other additions. Its RSS is about 15 MiB lower. They were not measured singly.
- **Huge pages** save 5% of the CPU time and cost 10 to 45 MiB. Where the host backs memory lazily, a fault takes milliseconds,
  which probably explains their p99 in the first table. They stay off; `MIMALLOC_ALLOW_THP=2` enables them.
- **A prefaulted arena of huge pages for small objects only.** The prototype failed its first allocations, and was dropped.
