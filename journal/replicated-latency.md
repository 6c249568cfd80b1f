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

**Yields cost bulk throughput.** `sequential-write` of the `store` class, before that limit, in MiB/s (shared machine, alternating):

| Server cores | Without yields | With yields |
|---|---|---|
| 2 | 640, 549, 594 | 539, 502, 482 |
| 4 | 1,150, 1,363, 1,499 | 1,227, 1,229, 1,105 |

Commit 189c1e1 always yields. Now a server yields only for 2 s after an fsync of its replica file.

**The cache's write-back.** Without pacing, the kernel writes 30 s of dirty pages at once. In one run of 40 s on the quiet machine, with the other
chosen changes, the 36th second had a p99 of 72 ms, and the run a p99.9 of 54 ms. In the paced runs of 40 and 92 s below, no commit took 9 ms. The pacing
is `sync_file_range` on 128 KiB at a time. Direct writes were not tried, since checkpoints read those pages back; no second disk was available.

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
0.73 ms (shared machine, one run each). That is a change of the measurement, not of the server. The tables above use the new generator in every row.

## The first commits
A new replica file is now written with 32 MiB of zeros. Otherwise the first 4 MiB of commits, or the first 25 MiB under load, extend
it, which doubles their fsync (`replica-file.md`). This was not measured alone.

## PUTs
Under the skewed load, seconds 35 to 93 had 13.5, 11.8 and 11.2 PUTs a second on the three servers: 6.0, 4.5 and 4.0 entries, 2 renewals,
about 2.8 for checkpoints, and by its schedule 1.7 for the replicated log's state. That state carries no lease, so a busy log
now replaces it at every fourth check.

## Results
Quiet machine, real fsyncs, every read checked. The build is 258d8fd with the change of the previous section, and always yields.
Each row is one run. The rows of d1e017c used that commit's generator.

| Load | Commit p50; p99; p99.9 ms | PUTs a second, mean of the servers | Cores for each server | Highest RSS, MiB |
|---|---|---|---|---|
| d1e017c, even, 40 s | 1.35; 6.54; 10.5 | 12.2 | 0.56 to 0.58 | 338 |
| d1e017c, even, 40 s | 1.38; 6.80; 29.4 | 12.3 | 0.55 to 0.56 | 343 |
| **Even, 92 s** | **1.20; 2.13; 3.4** | 10.6 | 0.63 to 0.64 | 418 |
| Even, 40 s | 1.36; 2.52; 3.8 | 11.0 | 0.67 to 0.69 | 346 |
| Skewed, 30 s | 1.20; 2.15; 3.6 | 11.2 | 0.57 to 0.71 | 359 |
| Even, 120 gateways on 9 cores, 15 s | 1.92; 3.24; 5.9 | 10.8 | 0.64 to 0.74 | 184 |
| Skewed, the same | 1.91; 3.48; 6.3 | 11.6 | 0.54 to 0.75 | 221 |
| Half of the volumes in each class, 20 s: `replicated` | 1.20; 2.12; 3.7 | 54 in all | 0.50 | 234 |
| The same run: `store` | 63.3; 74.6; 75.3 | | | |

The probe had a p50 of 0.6 to 0.7 ms and a p99 of 1.0 to 1.2 ms. In the long run, the mean and the bound of the p99 were 0.32 and 1 ms for a write and its fsync,
0.49 and 1.5 ms for the own replica's acknowledgement, and 0.65 and 1.5 ms for a peer's. The build needs about 0.1 core more than d1e017c; which
change costs that was not measured. Under the skewed load the busiest server probably still sends just over 12 PUTs a second.

Each run through gateways had a longest commit of about 208 ms, and a read p99.9 of 102 ms. In a repetition on the shared machine both
began in the fourth second. That fits a move by the balancer, followed by cold reads, but was not confirmed.

**Idle.** A flush had a p50 of 1.24 ms, and with a FUA write 1.99 ms. Their p99 was that of the store: 52 and 103 ms. In a repetition on the
shared machine those commits were all in the first 3 s, presumably before the new logs had their sets.

**SQLite** in WAL mode on ext4 in a User-mode Linux guest, in ms for each commit: `store` 126.5, 130.1, 133.2; `replicated` 8.0, 8.2, 8.3, which is 16 times as
fast. An ephemeral attachment, which sends no write, took 6.0, 6.7 and 9.1, so most of that time is the guest's.

**Ceph RBD 16.2**, by `scripts/run-ceph-benchmark`: three OSDs on the servers' cores and disk, with debug logs off and otherwise untuned. One run of 10 s each
with 40 volumes, which is a third of the load above. The cores of `qemu-nbd` and the monitor are not counted.

| | Commit p50; p99 ms | Cores of all three | Idle flush; with a FUA write, p50 ms |
|---|---|---|---|
| Ceph RBD | 5.27; 11.05 | 3.48 | 3.51; 6.04 |
| snapdisk, direct | 1.19; 1.85 | 0.83 | 1.24; 1.99 |
