# The cost of maintenance

All figures are simulated, by `crates/server/tests/cluster/maintenance_cost.rs`: virtual time, one seed, and a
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

A full volume of 20 GiB with 30 snapshots took 555 s before, and was not measured again. The roots are still
rebuilt one after another. A compaction's requests are charged to the request rate afterwards, by an estimate.
