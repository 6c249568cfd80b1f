# The latency of replicated commits on one machine

## Problem
Three servers with 120 reference volumes had a commit p50 of 1.4 ms, but a p99 of 6 to 7 ms. The target is 5 ms.

All runs use the commands of `docs/bench.md`: 2 cores for each server, one for the store and one for the generator,
on virtual machines with 32 AMD EPYC cores, one virtio disk with ext4, and Linux 7.3 at 250 ticks a second. The *quiet*
machine ran nothing else, and 24 GiB of its memory had been touched (`commit-path.md`). On the *shared* machine compilers
loaded the disk and the other cores, so its replicas were on tmpfs: those runs show processor effects, not durable latency.

**Roofline.** A probe that only streams 24 KiB records to three fsynced files, three times 800 a second, has a p50 of
0.55 to 0.76 ms and a p99 of 0.9 to 1.1 ms on the quiet machine. A commit adds two round trips of its client, for the
writes and for the flush. A cached read takes 0.25 to 0.3 ms, so the median cannot be far below 1.2 ms.

## The cause
With the replicas on tmpfs the p99 was still 6.1 and 6.5 ms, so it was not the disk. A trace of 3 s
(`perf record -e sched:sched_switch -e sched:sched_waking -e cpu-clock`) gave each thread's runs and waits:

| Threads of the three servers | Runs above 1 ms | Longest run; wait for a processor, ms | In the long runs |
|---|---|---|---|
| Request threads | 139, together 422 ms | 9.7; 5.9 | LZ4, copies and checksums of 4 MiB entries |
| Background threads, at nice 10 | 45, together 112 ms | 5.9; 6.4 | Zeroing the cache file's pages, copies |
| Replica writers | 1 | 1.2; 6.6 | |

So each server spent 6% of its time in long runs, and a commit needs all three servers. The encoder did yield every
64 KiB, but only to other *tasks*. A *thread* that woke up on that processor waited until the time slice ended.

## Each change
Quiet machine, three interleaved runs of 8 s of one binary with switches. Each row adds to the previous one.

| Change | p50 ms | p99 ms | p99.9 ms | Cores for each server |
|---|---|---|---|---|
| None | 1.36, 1.29, 1.43 | 5.95, 5.49, 5.96 | 8.2, 7.7, 8.1 | 0.58 to 0.63 |
| Entries are built and sent by a thread of their own | 1.43, 1.20, 1.34 | 7.21, 5.96, 6.67 | 9.1, 8.3, 8.7 | 0.57 to 0.62 |
| It and the background threads call `sched_yield` when they yield; cache writes of 128 KiB, paced | 1.36, 1.15, 1.39 | 3.79, 2.70, 3.02 | 7.4, 3.9, 5.7 | 0.55 to 0.66 |
| A peer's fsync thread sends the acknowledgement (**chosen**) | 1.22, 1.16, 1.27 | 3.30, 2.57, 3.10 | 5.5, 4.3, 4.9 | 0.53 to 0.59 |

**The separate thread alone made the tail worse.** It matters because a request thread cannot yield its processor
without delaying its own requests. Its priority is normal and it runs no checkpoints, since a commit waits for it whenever a
member is slow. Afterwards, yields were limited to half of a thread's time, because beside a thread that never sleeps each one
costs a time slice; that limit was reasoned, not measured.

## What gained nothing
Each row adds to the chosen one, and all rows after the first also to the first. None is in the code.

| Change | p50 ms | p99 ms | Cores for each server |
|---|---|---|---|
| The log writes to the peers' sockets itself, under its lock | 1.31, 1.16, 1.15 | 3.09, 2.82, 2.75 | 0.51 to 0.59 |
| Writes are streamed before their flush | 1.34, 1.12, 1.14 | 2.89, 2.83, 2.68 | 0.52 to 0.60 |
| Time slices of 0.3 ms for request threads and 0.1 ms for the replica writer | 1.35, 1.17, 1.39 | 3.03, 2.43, 2.86 | 0.52 to 0.63 |
| The entries' thread at nice 10 | 1.32, 1.16, 1.25 | 3.11, 2.55, 2.73 | 0.52 to 0.60 |
| `RWF_DSYNC` in place of `fdatasync` | 1.33, 1.28, 1.38 | 3.00, 3.33, 3.24 | 0.54 to 0.59 |

Streaming before the flush can hide at most one round trip of the client. It may gain that for a distant client, which was
not measured. But it would send bulk writes through the replicas in small batches, and not once as a segment.

## The generator
Its lateness had a p99 of 0.8 ms, so it was a **wrong guess** as the cause. Its timer thread did take a quarter of its
time. With a timerfd it needs 0.42 cores in place of 0.59, the lateness is 0.4 ms, and the commit p50 on tmpfs fell from 1.11 to
0.73 ms (shared machine, one run each). That is a change of the measurement, not of the server. Comparisons here use the new generator on both sides.

## The first commits
A new replica file is now written with 32 MiB of zeros. Otherwise the first 4 MiB of commits, or the first 25 MiB under load, extend
it, which doubles their fsync (`replica-file.md`). This was not measured alone.

## PUTs
Under the skewed load, seconds 35 to 93 had 13.5, 11.8 and 11.2 PUTs a second on the three servers: 6.0, 4.5 and 4.0 entries, 2 renewals,
about 2.8 for checkpoints, and by its schedule 1.7 for the replicated log's state. That state carries no lease, so a busy log
now replaces it at every fourth check.
