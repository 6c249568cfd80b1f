# A fork stalls if one shard has its source and its owner's log

**Found by** an independent test, by a model, after the [fix of paused moves](pauses-in-an-outage.md) had left 2 of 8 forks stalled in one of seven runs. The release `a43bc3ed` has it too. It is open.

**Cause.** The log cannot commit, so its server moves its volumes away. A fork's release needs a checkpoint, which waits for a segment of the source on the same shard: by the code, a map page that is not cached.

| Volumes on healthy shards, in an outage of 15 s | Result |
|---|---|
| Forks that were already on a server whose log is on the failed shard | 12 of 12 stalled for the whole outage |
| Forks that were moved at about its start | 3 or 4 of 12 did, all of which had just reached such a server |
| Volumes that are no forks | They left after about 3.7 s |

**Test.** `fork_leaves_the_shard_that_has_its_source_and_its_log` is an expected failure. Volumes without a source leave the same server in time.

**Not built: a release with a spill.** A spill needs only the volume's own shard, and a [CAS by the target](pause-of-a-move.md) could carry one. Three things stand in the way:

- A manifest with a spill needs an owner, so the source could not store the release itself if its offer failed. It would have to withdraw the offer with another CAS, and serve again.
- A periodic checkpoint may already wait for the same page, with the manifest's lock.
- The fork would still stall on the target, at its first read or partial write of an inherited block that no cache has.

**Not built: an acquisition after a complete epoch.** A shutdown already stores a spill with `is_epoch_complete`, and keeps the owner. That avoids the first obstacle, if another server may acquire such a volume
without closing its log. But the acquisition would then have to omit that log from the replay, routing would have to treat the volume as ownerless, and servers of format 4 do neither. It needs a `Feature` and a model.

Prefetching the leaves of written blocks would not help: a write that arrives after the start of the outage can need another leaf.
