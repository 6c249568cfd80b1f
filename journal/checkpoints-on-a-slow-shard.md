# Checkpoints on a slow shard were cancelled, and the wrong volumes were slowed

**Found by** an independent test, by a model, on the day of [the scheduler](checkpoint-scheduling.md). All three were regressions of it.

**How they showed.** One server had two shards, of which the one without its log answered after 1.5 s.

| Load | With the scheduler | `a43bc3ed` |
|---|---|---|
| 65 concurrent snapshots of 2.5 MiB each on that shard: successes within 90 s, in two runs | 9, 12 | 52, 52 |
| 65 quiet volumes on that shard, and 4 busy ones on the other, in one run | The quiet commits take 0.6 s instead of 0.1 | The busy volumes stall for 12 s |

The third needed no slow shard. While the GETs of a source's segments hung, each of its forks held a periodic slot for 10 s, and the queue behind them started the throttle. Unrelated volumes' commits took 1.7 s.

| Cause | Fix |
|---|---|
| A request counted as stalled while it waited in the store client's own queue, which admits one segment at a time to a slow shard. | The client defines a stall: the request's key has failed for the timeout, or the shard has served no request of its kind for that long. |
| Each cancellation made the shard's other checkpoints send a probe through that queue. | They probe only while the shard fails all uploads. |
| The slow shard's snapshots held all 16 slots. The cancellations had hidden most of that. | Each class has slots for one shard, and half as many again in all. |
| The backlog counted the bytes of all volumes, but slowed only those of one shard. | A shard's queue counts only the bytes of the shards that have such a queue. |
| Each fork had to discover the same hang by itself. | The failures of earlier requests count, so the first forks hold a slot for 2 s, and the later ones for 0.25 s. |

**Tests**, in `checkpoint_scheduling/slow_shards.rs`, in virtual time:

| Measurement | Before | After |
|---|---|---|
| Cancellations among 65 snapshots on the slow shard | 36 | 0 |
| Longest snapshot on the other shard meanwhile | 4.3 s | 0.4 s |
| Longest commit of a quiet volume on the slow shard | 0.33 s | 0.14 s |
| Longest commit of another volume beside 40 forks whose reads hang | 0.87 s | 0.14 s |

## Rejected options

None was built.

| Option | Why not |
|---|---|
| Count a request's time from its first transmission | A queue that hanging requests block would cancel nothing. A shared GET also belongs to no checkpoint. |
| Count the backlog for each shard by itself | With 8 overloaded shards, the throttle would start at 8 times the backlog. |
| Load a checkpoint's map pages before it takes a slot | It would cover no read of a log entry, and an overloaded server could evict the pages again. |
| Several segments at a time on a slow shard | It would shorten the 65 snapshots, which take 81 s. But that limit also protects commits on a congested shard. |

**Cost.** A server with several shards runs up to 24 snapshots at once instead of 16, within the same memory. A hanging PUT of 16 MiB beside successful ones counts as stalled only at its own timeout of 18 s, instead of after 10 s.
