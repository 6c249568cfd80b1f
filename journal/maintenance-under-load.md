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

## Memory: a miss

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

## Snapshots at 1 TiB: a miss

With 1 TiB mapped and empty caches, a snapshot takes 360 ms (p50), against 208 ms at 1 GiB. Writes
confined to 1 GiB of the same map give 258 ms. The steps are whole round trips, and match the
checkpoint's dependent reads: the interior page, the leaf, and the page of the segment table that
lists the overwritten block's segment. Not tried: keeping interior and table pages cached, and
fetching the dirty blocks' pages during the two round trips that resolve the volume's name.

## Concurrent compactions of one volume

After six rounds of "fork, delete the parent" on a 32 MiB volume, `gc` reported 132 MiB rewritten,
while the store received 28 MiB. The collector of each deleted ancestor follows the chain to the same
fork. All of them listed its blocks at once, and each charged them to the copy rate and the report,
although only the first found them still in place. An owner now runs one compaction of a volume at a
time. Deleted bytes can still be counted twice, since S3 does not say whether a deleted key existed.
