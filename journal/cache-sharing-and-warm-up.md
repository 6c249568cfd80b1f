# Sharing the caches, and warming a new owner

All figures are with a store latency of 50 ms.

## Concurrent streams

Each stream took 5/8 of the memory queue, so several evicted each other's windows. All streams of a server now share that amount, in proportion to their
recent rates. The table has the round trips, in virtual time, for 256 MiB with a memory cache of 64 MiB.

| version | 1 stream | 4 | 16 | 4 volumes | 16 volumes |
|---|---|---|---|---|---|
| a full window for each | 18 | 484 | 74 | 498 | 107 |
| shares by rate, and 32 streams a volume instead of 8 | 18 | 18 | 106 | 19 | 70 |
| a miss also restarts the stream's window | 19 | 19 | 18 | 23 | 20 |

I had expected the shares to suffice. But a stream that had lost a step read all of it on demand, became slow, and so lost its share. Equal shares were not built:
a slow stream's window would be evicted before it is read. A debug build on three busy cores downloads 1,025 to 1,030 MiB to read 1 GiB in 1 to 16 streams.
The throughput on eight idle cores was not measured, so the target of 1,000 MiB/s is unconfirmed.

## Unread writes evicted data in use

The disk ring now copies the chunks that were read to its head before it overwrites them. A volume that scans 320 MiB beside 2.25 GiB of writes, with a 1 GiB
cache, downloads nothing again. Not built: a separate ring for uploads, which loses data that was written and is then read; and a copy at the time of the read,
which keeps duplicates, and never ends if the data in use nearly fills the ring. A hit in memory does not mark the chunk on the disk.

## The price of a cluster

Ten dependent misses prefetched up to 1 GiB, so 100 random reads of 2 GiB downloaded 1.3 GiB. They now download 1 MiB in one run, and 3 MiB on average over 100 seeds.
The span that misses justify grows with the power 1.5 of their number, up to 512 MiB for 40.

| option | result |
|---|---|
| A budget earned by prefetched bytes that were used | Not built: 1,000 reads within 512 MiB use 0.8% of a prefetch that saves 47 s. |
| A span proportional to the misses | Not built: chance pairs would spend it all. |
| The square of the misses | Chance pairs exceeded the limit of 4 MiB for uniform reads of 20 GiB. |
| 36 or 32 misses for 512 MiB | In a model, the 100 reads prefetch 66 or 303 MiB on average, against 9 with 40. |
| Every prefetched cluster counts as one miss afterwards | In that model, a cold start needs up to 80 misses (p99), against 44 if only clusters up to 16 MiB do. |

The cost is 30 more misses, or 1.5 s, before a dense cold start is prefetched. Such a start still fetches its whole region, since its first reads look the same
whether 200 or 1,000 follow. Beside other load, a debug build before the last row's change took 5.1, 7.6 and 5.4 s for the 1,000 reads, and the previous release build
5.0, 3.7 and 3.6 s. Both fetched about 390 MiB. A comparison of release builds on an idle machine is missing.

## Warming a new owner

The working set has only reads, so whatever a volume had written was cold on its new owner. That server now fetches the volume's newest segments, which need
no hint and few GETs, and its blocks in the closed log. I first left those blocks to the first checkpoint, and 60 of 200 reads still missed 8 s after a failover.
The target of a move first copies what the owner has cached of the root's segments, which includes sequential reads and a template's blocks.

Six servers with 240 volumes ran a skewed load on an idle 32-core machine, with release builds, three times each and alternately. The figures cover the 23 s from the
incident, and include the three changes above.

| | before | after |
|---|---|---|
| Two servers killed: read p99 of each second from the third, ms | 102 or more in nearly all | 2 to 9, except for one or two seconds at 74 to 168 after those servers return |
| GETs a second | 1,147, 957, 1,120 | 647, 676, 715 |
| Commit p99, ms | 356, 100, 181 | 474, 360, 260 |
| Longest commit, ms | 932, 659, 798 | 1,230, 1,071, 966 |
| Rolling restart: read p99 in the seconds between two drains, ms | 102 to 104 | 2 to 5 |
| GETs a second | 1,235, 1,232, 1,179 | 470, 402, 418 |
| Commit p99, ms | 124, 159, 116 | 134, 154, 154 |
| A server's drain and exit, s | 3.2 to 5.8 | 2.8 to 3.2 |

Before the incident, both had a commit p99 of 76 to 79 ms, a read p99 of 3 to 6 ms, and 565 PUTs a second. The failover's stall grew by about 0.3 s.

## Delaying the warm-up

The warm-up's GETs competed with the remaining acquisitions, so it now starts 1 s after its volume's acquisition. The three variants ran the same kill six times,
side by side on separate cores, with a release build without LTO. The ranges cover the 8 s from the kill.

| warm-up starts | longest commit, ms | commit p99, ms | commit p99 of the third second, ms | read p99 of each second from the fourth, ms |
|---|---|---|---|---|
| at once | 1,242 to 1,675 | 916 to 1,280 | 77 to 85 | 2 to 52 |
| after 1 s | 772 to 988 | 549 to 775 | 77 to 788 | 3 to 12 |
| never | 749 to 1,133 | 521 to 776 | 76 to 83 | 103 to 108 |

The delay separates the two stalls, but does not remove the second one: the burst of GETs still slows commits by several hundred milliseconds. The emulated
store had one core, which may be the cause. A limit on the warm-up's rate of GETs was not tried.
