# A fork stalls if one shard has its source and its owner's log

**Found by** an independent test, by a model, after the [fix of paused moves](pauses-in-an-outage.md) had left 2 of 8 forks stalled in one of seven runs. The release `a43bc3ed` has it too. It is open.

**Cause.** The log cannot commit, so its server moves its volumes away. A fork's release needs a checkpoint, which waits for a segment of the source on the same shard: by the code, a map page that is not cached.

| Volumes on healthy shards, in an outage of 15 s | Result |
|---|---|
| Forks that were already on a server whose log is on the failed shard | 12 of 12 stalled for the whole outage |
| Forks that were moved at about its start | 3 or 4 of 12 did, all of which had just reached such a server |
| Volumes that are no forks | They left after about 3.7 s |

**Not tried.** A release with a spill needs only the volume's own shard, so an evacuation could use one when its checkpoint times out.
