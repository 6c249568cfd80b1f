# The cost of maintenance

The figures of this first table are simulated, by `crates/server/tests/cluster/maintenance_cost.rs`: virtual time, one seed, and a
store with 50 ms of latency. "Before" is the same test with the change reverted.

| Case | Before | After |
|---|---|---|
| `check` of a chain of 100 forks | 10,858 requests | 1,151 |
| Index entries after 120 s of 10 short-lived forks a second, on 4 servers | 1,177 | 154; 1 after a further 20 s |
| `gc` that rewrites 10 snapshots of a map with 2,048 leaves | 12.25 s, 450 requests | 8.2 s, 324 |

## Check

Each fork walked its whole map and listed the objects of every ancestor. A check of all volumes now takes a
fork's pinned snapshot as its base, since the parent's check covers that. This alone would report damage
only for the volume that wrote it, so any problem starts a second, full pass. That pass is still quadratic.
A cache of verified objects was rejected: a job is spread over the servers, and a cached listing goes stale.
The first form changed to a full check when a root was collected meanwhile, and a regression seed with listings of
three keys a page exceeded its 300 s. A retry now stays incremental and keeps its ancestors' listings, and a pin takes one GET.

## Deleted volumes

Only the scan of the index found a deleted volume, and collected it at 1.25 requests a second. Until then its
index entry costs every listing a GET. Now the server that took the request collects it after 15 s, at the rate of
jobs. The parent goes to the idle backlog, which holds it once: collecting it with each fork would request a
checkpoint of it each time.

## Rewrites of snapshots

Reading the code showed three sources of serial round trips, which were changed and measured together:
- Blocks were read for 1,024 changes at a time, although most changes of a later snapshot copy nothing. A batch is now 4,096 copies.
- Leaves were read 512 at a time, and now 2,048.
- Each window of the first root walked the map from its start.

## A full volume, on real processes

```sh
population='--volumes 1 --full-volumes 1'
SERVER_OPTIONS='--disk-cache 2GiB' scripts/run-benchmark fill-history $population restart maintain-history $population
```

The collection copies 7.5 GiB, and rewrites about 19,000 leaves for each of 30 snapshots. The server has 2 cores. Requests include
those of the verifying reader. The first two rows ran without a disk cache, on a host with a load average of 60 to 100.

| Version | `gc` | Requests | CPU | `check --quick` |
|---|---|---|---|---|
| d1e017c | 330 s | 87,764 | 71 s | 45 s |
| 8834da8: pipeline, source order, and the higher rate without clients | 137 s | 40,054 | 65 s | 32 s |
| With page edits and cached pages (62f3a08), on an idle host | 80.6, 77.6 s | 25,352, 25,603 | 50, 43 s | 19, 21 s |

The changes of one row were measured together, and the last row also gains from the idle host. Peak RSS there was 509 MiB.

- **Pipeline.** One window is listed while the blocks of the previous one are copied, four batches at a time, and the pages of a third are written.
- **Source order.** A batch in address order took about one block from each scattered segment, and a GET for each. Batches now follow
  the source segments. The price is that scattered blocks end up with each other, not with their neighbours.
- **The rate.** At 64 MiB a second, the copy alone takes 120 s. A server without clients has nothing to protect, so it runs four times
  as fast. One with clients keeps the limit, and cannot finish this volume in 90 s.
- **Page edits.** Each edited leaf sorted and searched the segments of all 256 slots. It now remaps their indexes.
- **Cached pages.** Each root read the pages that the previous one had just uploaded.

Rewriting all roots together, by address, would read each page once. It was not built: it would interleave the pages of all
snapshots in the same segments, which then become sparse as snapshots expire.

## Large volumes beside small ones

A small volume waited for large ones in four queues: the memory for lists, the copy rate, the batch of a job, and the slots of
background collection. Short lists now have their own budget, and small copies overtake large ones. A job's slots are for volumes
instead of batches, and a background slot times out after 10 s instead of 120 s.

`VOLUME_COUNT=10000 DISK_CACHE=2GiB DURATION=190s scripts/run-history-benchmark`, one run on the idle host, with the load alone for 40 s and without
the fork measurements: `gc` copied 7.4 GiB and deleted 13.2 GiB in 187 s, and the scheduled snapshots took 4.2 s. The commit p99 went from 75.5 to
76.4 ms, but the p99.9 from 77 to 147 ms. Peak RSS was 631 MiB. 40,000 volumes with full ones were not run.

An idle server's compaction still exceeds the idle rate. At 1.25 requests a second the volume above would take hours, with its
compaction lock held, so its GETs count against the rate of jobs instead.

## Short-lived forks, concurrent snapshots and deep chains

One run each, on the overloaded host. `SERVER_CORES='0-1 2-3 4-5 6-7' scripts/run-benchmark fork-churn --count 2400 restart snapshot-burst`:

- After 240 s, 154 forks were unreclaimed, and none 17 s later. The median listing of each quarter took 131, 116, 120 and 113 ms.
- 900 concurrent snapshots took 2.7 s without an owner and 3.0 s with one. At 9dea559 they ran at 9.6 a second. The first form of
  group commit left refusals out, and 300 duplicate names took 16 s in simulation.

With a chain of 1,000 forks and no latency, `check` took 14,800 requests. After all but the last fork were deleted, two `gc` runs freed only 238
ancestors, and a third, after the last deletion, all others. Probably a background collector took over the chain each time, which ends the job's part.

## The reference load on full volumes

`scripts/run-benchmark sequential-write --volumes 40 --size 512MiB --name full --keep restart reference --name full --existing --duration 1000s`,
at d1e017c with a 2 GiB disk cache, on the overloaded host. Stored bytes grew from 11.9 to 14.6 GB in nine minutes, and then
stayed between 14.5 and 15.0 GB, with 50.3 PUTs a second. So compaction keeps up. Volumes of 20 GiB do not fit in memory.

The read p99 that rises at minute 14 of a reference run fits the disk cache's segment ring: 6 GiB at about 7 MB a second. After it
wraps, reads of the oldest blocks miss. With `--disk-cache 1536MiB`, that predicts 165 s. In one run at 5cc06c8, no second before 165 s had a read p99
of 50 ms, and 45 of the next 50 had. So it is the cache's size, and was left as it is.
