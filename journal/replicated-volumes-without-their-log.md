# `replicated` volumes waited for the shard of their owner's log

**Found by** two independent tests, by models. The volume is on a healthy shard in each case, and no data was lost.

| While the log's shard is down | Symptom |
|---|---|
| A snapshot, a move or a drain | It waited for the whole outage. |
| SIGTERM | The volume stopped at `shutdown_timeout`, until the end of the outage. The release `a43bc3ed` has this too. |
| The loss of a peer, after more than 16 MiB of writes | The volume stalled for the rest of the outage, although [an earlier fix](shard-outage.md) moves it. |

**Cause.** One flag meant both "a manifest commit need not wait for the lease" and "this volume should leave". It was off while the replica set granted its lease, so every
manifest commit waited. And a checkpoint copied an evicted batch only from its entry, which is on the failed shard.

**Rule.** While the log's shard is down, a manifest commit needs only the volume's own shard. The lease never made such a commit safe, so fencing is unchanged.
`models/release-without-lease.pml` now has commits on replicas, and a checkpoint before the release. A second flag says whether the volume can still commit, and only that one moves it.

| Option | Result |
|---|---|
| Move all `replicated` volumes at once, like `store` volumes | Not built. It pauses volumes that have no stall, and needs the copy of evicted batches too. |
| Load the evicted batches into the checkpoint's list of changes | Not built. That list would hold up to the size of the replica file in memory. |
| **Stream them from the owner's replica into segments, which the checkpoint references** | Chosen. It holds 1 MiB or one batch, and the segments have the usual budget. The blocks are in write order, not in address order, and are compressed again. |
| Do that after every outage too | Not built. It would upload each backlog twice, at the same time. |

A volume on the failed shard itself still waits for the lease. Its upload would hold the memory that evictions have to free, and its pause would stop its commits.

**The same mistake elsewhere**, found by reading:

- Periodic checkpoints waited for the lease, so writes stopped at the limit of dirty blocks.
- A member with a full replica file acknowledges nothing, but still grants the lease, so the volume stayed. A set now also counts as stalled once a record has been unacknowledged for 1 s.
- Another server's lookup of the owner, as for an attachment, waited for the lease. It now also accepts a confirmation by the set.
  A first version did so whenever the lease was missing. `volume recover` then refused a volume whose log states were lost, which an existing test showed.

**Results** of the independent tests' scripts, with real processes, and one run each of a debug build on a busy machine:

| Case | Longest stall before | After |
|---|---|---|
| SIGTERM | 45 s, until the outage ended | 0.2 s |
| The loss of a peer after 40 MiB | 45 s, the whole outage | 2.4 s |
| `volume move` | None, but the command waited for the outage | 0.2 s, and it returns at once |
| `drain` | The same | 0.1 s, and the volume has moved within 3 s |

`drain` itself still returns only after the outage. Its success permits the deletion of the replica directory, and the log state that names the replica cannot change until then.

**Tests.** `replicated_commits/log_shard_outage.rs` has one for each case.
