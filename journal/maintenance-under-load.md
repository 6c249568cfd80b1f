# Maintenance beside client load

## Problem

During a full collection of 40,000 volumes on an overloaded host, the reference load's commit p99
rose from 79 ms to 271 and 710 ms (`name-catalog.md`). The goal is a rise of at most 10%, within
700 MiB of RSS.

## Latency

All runs had 12 cores to themselves, on the cluster that `docs/snapshots.md` describes. One run each.

| Server | Maintenance | Commit p99 | Generator lateness p99 |
|---|---|---|---|
| Maintenance on the request threads | None, 30 s | 76.2 ms | 0.3 ms |
| The same | `gc --dry-run`, 30 s | 75.7 ms | 0.4 ms |
| Maintenance on background threads | None, 100 s | 76.0 ms | 0.4 ms |
| The same | `gc`, 350 s | 76.8 ms | 1.1 ms (over 520 s) |

Maintenance did not use `Runtime::spawn_background`, which was the first suspect. The second row shows
that at least its reads do no harm without it: the store used 1.3 of its 4 cores, and the server 0.65
of its 2. So the overloaded host is the likely cause of the earlier figures. The store's garbage can be
collected only once, so a real `gc` was not measured on the request threads, and the gain of the
background threads by themselves is unknown. They stay, for servers with less idle CPU.

## Memory

| Loaded server | Peak RSS |
|---|---|
| Reference load alone, after 100 s | 458 MiB |
| Reference load alone, after 620 s | 641 MiB |
| Reference load for 620 s, with a `gc` that copied 1.4 GiB and readers of 5,155 exports | 828 MiB |
| Reference load for 450 s, with a `gc` that copied 0.4 GiB, the readers, and mimalloc's purge delay at 10 s instead of never | 654 MiB |

The first guess was the collector's own memory. A server that only collected, with no garbage and no
readers, stayed at 35 MiB. The second guess was spare capacity in cached segments, but
`ObjectBuilder::finish` already removes it.

Most of the growth is the reference load's own. With purging, RSS alternates between about 505 MiB and
a peak that grows with time, which suggests the transient memory of checkpoints. Without purging, the
small objects of compaction and of the readers probably add to that peak as fragmentation: the
servers without the load peaked at 498 MiB without purging and, the one sampled, at 407 MiB with it.
The purge delay was not changed. The last row is a shorter and lighter run, and `commit-path.md` shows
what purging costs with 160 volumes.

A heap profile (heaptrack, with glibc's allocator) then showed what is live. During a `gc` of 4,000 volumes
with readers, a server's heap peaked at 191 MB. The caches held about 145 MiB of that, mostly the readers'
blocks, and HTTP connections 22 MiB. The collectors' own lists did not appear. The other servers, on
mimalloc, had 280 to 320 MiB of RSS. With the reference load, RSS went from 492 to 678 MiB during a `gc`
of 8,000 volumes. So the growth is the block cache filling up, and memory that the allocator cannot reuse
when small extents replace large segments. The fix is in `allocator.md`: a server above its budgets
returns free memory.

The reading also found memory that this workload does not reach, and that is now bounded:

| Holder | Before | Now |
|---|---|---|
| A compaction's list of blocks | Bounded by the blocks' stored bytes: 256 MiB of blocks that repeat one byte are 8 million entries | Windows of 131,072 blocks, and 48 MiB for all compactions |
| `check` | 16 MiB of buffers for each of 64 volumes, and a set of all added blocks | The same windows, 48 MiB of lists and 16 MiB of blocks |
| Segments that compaction writes for an unused volume | Cached, at up to 64 MiB a second, which evicted clients' blocks | Not cached |

## Snapshots at 1 TiB

With 1 TiB mapped and empty caches, a snapshot took 360 ms (p50), against 208 ms at 1 GiB. The steps are
whole round trips, and match the checkpoint's dependent reads: the interior page, the leaf, and the page
of the segment table that lists the overwritten block's segment. A limit of 300 ms allows one of them.

| Option | Round trips | Verdict |
|---|---|---|
| Cache each name's volume and owner | 5, but 7 on a server that has not seen the name | Not built. A benchmark would repeat the name, but a call in a large cluster rarely does. |
| Fetch the pages of each write when it arrives | 5 | Not built. It adds work and unmerged GETs to the write path. |
| Keep recent changes in the root page, and merge them later | 4 | Not built. Every lookup changes, and the segment table would no longer be exact. |
| Fetch all interior and table pages after a volume's first write | 5 | Chosen. At 1 TiB they are about 4,400 pages, and the first checkpoints of a small volume need them anyway. |

Three alternating runs of 30 snapshots and forks, each on a new fork of the volume and a new server, at a
load average of 130 to 165:

| | Snapshot p50 | Maximum | Fork p50 | Maximum | Peak RSS |
|---|---|---|---|---|---|
| Before | 364, 364, 362 ms | 415, 421, 417 ms | 517, 517, 517 ms | 579, 573, 569 ms | 57 to 60 MiB |
| After | 258, 259, 260 ms | 350, 315, 350 ms | 414, 414, 418 ms | 420, 421, 451 ms | 81 to 82 MiB |

A snapshot that directly follows the first write overlaps the prefetch, and still waits for an interior page.

## Checks

`check` compared each snapshot with the last good one, in sequence: 8.4 s for 30 snapshots. A comparison
now yields a change of the segment table, which needs no earlier result. So 16 run at once against their
predecessors, and one is repeated only if its predecessor turns out to be damaged. It also keeps the
locations that it saw, instead of looking them up again. The same volume takes 0.6 s.

## Schedules behind compaction

An owner collected its volumes and took their scheduled snapshots in one loop, so one long compaction
delayed the snapshots of the whole server. They are now two loops.

## Concurrent compactions of one volume

After six rounds of "fork, delete the parent" on a 32 MiB volume, `gc` reported 132 MiB rewritten,
while the store received 28 MiB. The collector of each deleted ancestor follows the chain to the same
fork. All of them listed its blocks at once, and each charged them to the copy rate and the report,
although only the first found them still in place. An owner now runs one compaction of a volume at a
time. Deleted bytes can still be counted twice, since S3 does not say whether a deleted key existed.
