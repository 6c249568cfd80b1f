# Checkpoints on a slow shard are cancelled, and its quiet volumes are slowed

**Found by** an independent test, by a model, on the day of [the scheduler](checkpoint-scheduling.md). All are regressions of it. They are open, and have no test yet.

**How they showed.** One server had two shards, of which the one without its log answered after 1.5 s.

| Load | With the scheduler | `a43bc3ed` |
|---|---|---|
| 65 concurrent snapshots of 2.5 MiB each on that shard: successes within 90 s, in two runs | 9, 12 | 52, 52 |
| 65 quiet volumes on that shard, and 4 busy ones on the other, in one run | The quiet commits take 0.6 s instead of 0.1 | The busy volumes stall for 12 s |

With a latency of 700 ms, 31 and 65 of the snapshots succeeded, against 65; with 300 ms, all did.

A third regression needs no slow shard. While the GETs of a source's segments hung, each of its forks held a periodic slot for 10 s, and the queue behind them started the throttle. Unrelated volumes' commits took 1.7 s,
in two runs with a checkpoint interval of 10 s and no disk cache. `a43bc3ed` kept its commits, but a snapshot took up to 60 s.

**Causes**, from reading. A segment's PUT counts as pending while it waits in the store client's own queue, so a long queue looks like a stall. Each cancellation then makes the shard's other checkpoints
send a probe through that queue. And the throttle counts the logged bytes of all volumes, but slows only those of the shard whose checkpoints wait.

**Left to try.** Count a PUT's time from its first transmission, and the backlog's bytes for each shard. Sparing every shard that has lately stored a segment is not enough: one volume's failing uploads must still be cancelled.

The scheduler stays, since without it one shard's outage stops the checkpoints of all shards.
