# The CPU time of a replicated commit

## Problem

At the reference load, 800 commits a second, a `replicated` server used 0.75 to 0.90 cores. The goals were 0.35 cores, a p50 of 1 ms, a p99 of 2 ms,
and 160 `replicated` or 400 `store` volumes on two cores. **All are missed.** The changes below save about a tenth.

## Profile and roofline

One of three servers with 120 volumes and plain connections, on a loaded machine, made for each commit 9.6 sends, 6.5 receives, 3.9 `epoll_wait`,
6.7 `sched_setaffinity`, 2.3 `futex` and 0.6 fsyncs, with 7.6 thread switches. User space of the request threads had 41% of the samples, and no function there
exceeded 2.6%. The two compressions had 4% and 3%. On an idle machine the replica writer made 1,200 fsyncs a second in 0.19 cores.
One fsync already serves all logs of a server, and page faults were 1% of the samples, so neither was changed.

A plain commit with its half a read needs 12.5 messages from servers: 6 for confirmations, 4 for the record, and 2.5 replies. At an estimated 7 µs for each send and receive,
10 wake-ups of 10 µs and three shares of an fsync of 50 µs, this protocol needs about 430 µs, or 0.34 cores, before any other work. So the goal needs fewer messages.

## Each change

One release binary with switches ran on an otherwise idle 32-core EPYC virtual machine, twice in turn, for 7 s each. Each server had 2 cores, and each volume four plain connections.
The 120 volumes had default data and real fsyncs. The 420 ran beside them, with [file-like data](benchmark-content.md) and replicas on tmpfs. Cores are the mean of three servers.

| Variant | 120: cores | 120: commit p50, ms | 420: cores | 420: commit p50, ms |
|---|---|---|---|---|
| Before | 1.01, 0.92 | 1.85, 1.57 | 1.77, 1.71 | 5.5, 3.2 |
| **The entry copies the record's compressed blocks** | 0.98, 0.94 | 1.68, 1.65 | 1.69, 1.68 | 4.2, 3.5 |
| That, and no pinning | 0.85, 0.87 | 1.67, 1.61 | 1.58, 1.57 | 3.7, 4.2 |
| That, and no pinning, with one request thread | 0.70, 0.73 | 1.55, 1.65 | 1.29, 1.30 | 5.0, 6.4 |
| **That, and a busy thread is pinned once** (chosen) | 0.85, 0.90 | 1.60, 1.64 | 1.62, 1.64 | 3.3, 3.9 |
| The chosen row, and a run queue | 0.74, 0.75 | 1.80, 1.84 | 1.44, 1.45 | 4.8, 5.1 |
| The run queue, and fat LTO | 0.74, 0.66 | 1.74, 1.49 | 1.42, 1.38 | 4.7, 4.2 |
| The run queue, and the code in huge pages | 0.76, 0.73 | 1.96, 1.80 | 1.51, 1.48 | 6.2, 5.5 |
| The run queue, and the heap in huge pages | 0.72, 0.74 | 1.77, 1.71 | 1.48, 1.44 | 5.5, 5.0 |
| The run queue, and `RWF_DSYNC` | 0.75, 0.75 | 1.86, 2.03 | 1.51, 1.50 | 6.0, 6.1 |

The commit p99 was 20 to 27 ms in all of these runs but one, because of the [wait for the store's date](waits-of-several-connections.md). With 120 volumes, the read p50 was 0.51 to 0.61 ms before and after.
Without pinning, the read p99 of 420 volumes was 8.1 and 8.9 ms, against 5.4 and 6.0. A log retains at most 4 MiB of records for their entries, and compresses further ones again.

- **The run queue** keeps all tasks on one thread until one has waited 200 to 300 µs. Its first version woke a second runner into tokio's LIFO slot, where no other thread could take it.
  The corrected one is the commit "Run request tasks on one thread until they queue up", which the next commit reverts. Through gateways, 120 volumes needed 0.68 and 0.62 cores with it,
  0.75 and 0.68 without it, and 0.81 and 0.70 before all changes. The host was busy in the first of those runs. In the second, the p50 and p99 were 1.89 and 9.8 ms with it, and 1.84 and 6.5 without.
  (The build before all changes had 1.71 and 3.1, but no second cluster beside it.) With 360 `store` volumes it lowered the p99 from 290 to 130 ms, in one run.
  It was not kept, since its effect on bulk throughput was not measured. A delay of 60 µs, or running a woken task first, gained nothing.
- **One request thread** is the cheapest, but saturates: one run of 420 volumes had a p99 of 65 ms.
- **Blocking surplus workers** in tokio's park hook, or in a task, was rejected after reading tokio's source. The first suppresses the wake-ups of other workers, and the second strands yielded tasks.
- **Fat LTO** gains up to a tenth, within the noise, and took 13 minutes to build.
- **A wrong guess**: TLB misses as the cause of the flat profile. Huge pages gained nothing measurable.

## Ten minutes with file-like data

`scripts/run-benchmark reference --via gateway --file-like`, with `--disk-cache 4GiB`, one run each. The two ran side by side, and the host delayed the virtual CPUs by 3% of their time.

| Load | Commit p50; p99, ms | Read p50; p99, ms | Cores | Peak RSS |
|---|---|---|---|---|
| 100 `replicated` volumes on each of three servers | 3.7; 34 (11.9 in the median second) | 1.8; 71 | 1.55 to 1.62 | 672 MiB |
| 260 `store` volumes on one server | 105; 135,000 | 63; 8,000 | 1.74 | 2.0 GiB |

Every read of the first run was correct, and each server sent 46 PUTs a second. **The second run failed** after about 520 s, far behind its schedule, and its error message was not recorded.
It made 2,400 GETs a second and one DELETE in all, against 622 DELETEs in the first, so presumably its checkpoints were starved and its reads went to the log. [A later test](overload.md) confirmed and fixed that.

Two repetitions on `a188a71e`, with disk caches of 4 and 1 GiB, printed no error and no report before they were interrupted after 570 s, 40 and 170 s after their scheduled end.
So the overload repeats, and the first run's error is still unknown. Beside them, 160 such volumes on one server ran for 500 s with correct reads: a commit p50 of 74 ms and
p99 of 178 ms, 1.29 cores, 115 PUTs and 226 GETs a second, and a peak RSS of 703 MiB.

**A kill** of one of the three servers, in a run of 25 s: the p50 was 2.6 to 2.9 ms and the p99 5.4 to 8.1 ms before it, the longest commit took 0.89 s, and every read was correct.
The other two then carried all 300 volumes through the store, with a p50 of 71 ms and a p99 of mostly 85 ms.

## More cores

**A server does not scale to 8 cores.** With plain connections and file-like data, in single runs of 5 to 6 s, 700 `store` volumes had a p50 of 428 ms on 3.7 of 8 cores.
1,200 were overloaded on 4.2 cores, and 400 `replicated` volumes on each of three servers on 3.9, with the generator on 5 cores. A run with 16 cores gave no result before its timeout.
The likely limit, which was not profiled, is that one task compresses all blocks of a log: 14,000 commits a second need 0.6 cores for that alone, and a replicated log holds its lock meanwhile.
The next step is to compress a batch in its connection's task. Ceph was [measured later](ceph-comparison.md).
