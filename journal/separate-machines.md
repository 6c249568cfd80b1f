# The commit tail on separate machines

The reference load ran through gateways, with one generator machine for each server, and the servers and shards of
`scripts/run-fleet-benchmark`. Every read was checked; there was no final read-back. The machines were shared virtual
machines of 3 or 4 cores, 2 ms apart, with each server pinned to 2 cores. Their network runs through tunnels on the same
cores, and their speeds differ by up to a factor of 2. Each second we sampled `snapdisk_commit_stage_seconds`, steal time,
retransmissions, and UDP round trips from each server. Stage figures are upper bounds of buckets.

## Where the slow seconds of the `store` class come from

| Guess | Result |
|---|---|
| Checkpoints take the request threads' processors | No. Without steal, `scheduling` has a p99 of 3 ms, and `entry_encoding` 1.5 ms. |
| Checkpoints are the cause by themselves | No. Three servers with little steal had a p99 of 89 ms, and 88 ms in the median second. With an interval of 30 minutes both were 92 ms. |
| A shard is hot | In part. 12 random logs gave 4 shards 37 to 89 MB/s. No shard used over 1.3 of its 4 cores. |
| A host takes the processors away | Yes. In the slowest seconds, one server or generator lost 1 to 2 cores as steal time. UDP round trips from that server to its log's shard rose from 3 ms to between 120 and 210 ms, so the queue was in the tunnel. |

The server made such an episode worse with bursts and hedges; [upload pacing](upload-pacing.md) addresses that.

Twelve servers and four shards, one run of 5 minutes each. `bench idle` ran beside each generator.

| Commit | Machines | p50 ms | p99 ms | Median second's p99 | p99.9 ms | Flush and FUA write, p50 and p99 ms |
|---|---|---|---|---|---|---|
| 9dea559 | as they came | 82 | 228 | 198 | 838 | 151, 280 |
| a068413 | the same | 83 | 255 | 160 | 1,868 | 150, 255 |
| 38e8eef | one server and one generator replaced | 79 | **110** | **108** | 172 | 144, 182 |

The two replaced machines had lost 0.8 to 1.5 cores on average; the worst remaining one lost 0.75. So the last row does not
separate the change from the choice of machines. (The last two were built just before a rebase gave them these ids.)

Not built: moving volumes away from a server whose host is overloaded. It is the only remedy that we see for such a host.

## Logs on shards

| Option | Why not |
|---|---|
| Stripe a log's entries over all shards | Each commit would depend on every shard, and the format would change. |
| Choose the shard with the fewest members' logs | Servers that start together all see an empty list. |
| A counter that each server replaces by CAS | Takes quadratically many requests when a fleet starts. |

A server now reserves the lowest free slot with a create-only PUT, and draws log ids until one hashes to that shard.
Four shards then received 53 to 59 MB/s. In another run they received 44 to 71 MB/s, as if one log had been misplaced.
A slot whose reservation is deleted between another server's LIST and its PUT can be taken twice, which would explain it.

## The `replicated` class

The probe only streams 800 records of 25 kB a second to three members, which fsync them. It ran for 8 to 10 s just before each run,
on all servers together. Its figure is the median over the servers.

| Commit | Servers, duration | p50 ms | p99 ms | The probe's p99 |
|---|---|---|---|---|
| 94ab2f0 | 3 with little steal, 30 s | 9.5 | 24 | not run |
| d1e017c | 8, 30 s | 19, 20, 19 | 913, 119, 76 | 212, 29, 54 |
| a068413, alternately | the same | 22, 20, 18 | 294, 92, 61 | the same runs |
| 38e8eef | 6 chosen for low steal, 35 s | 13, 12, 12 | 139, 40, 48 | 161, 11, 13 |

So a p99 of 20 ms, or of twice the probe's, was missed whenever the probe was undisturbed. In the last run, the median second's p99 was 28 ms:

| Stage, range over the servers | p50 ms | p99 ms |
|---|---|---|
| `replica_sync`, on a loop device | 0.5 to 1 | 1.5 to 6 |
| `own_replica` | 1 to 3 | 3 to 12 |
| `peer_replica` | 4 to 6 | 12 to 72 |
| One UDP round trip, as from the gateway | 2.1 to 3.3 | 6 to 11 |

The slower peer sets the tail, and most of its time is not the fsync. Each server receives about 60 MB/s, three times what its clients
send, and one that holds three peers' replicas receives 80. CUBIC instead of BBR gave the same p99, 24 ms (one run each).

### Compressed streams

Six other servers as they came, with their replicas on the root disk, in alternating runs of 25 s. The probe's p99 was 7 to 19 ms.

| Records | A server receives | p50 ms | p99 ms | Median second's p99 |
|---|---|---|---|---|
| Uncompressed (27ccf75) | 57 to 61 MB/s | 14, 12, 16 | 32, 49, 92 | 29, 27, 88 |
| Compressed (f95afca) | 38 to 43 MB/s | 12, 14, 14 | 32, 51, 39 | 30, 30, 34 |

Compression stays for its traffic, but **the guess that bytes set the latency was wrong**. A commit takes two round trips and an fsync in a row.
Under this load, a bare UDP round trip had a p99 of 6 to 11 ms, an fsync 2 to 4 ms, and a task waited 3 to 4 ms for its thread. Each
machine lost 0.2 to 0.7 cores as steal time, and up to 0.9 in the slowest seconds.

### All three, or three of four

The probe with three and with four members, alternately. Each figure is the median over the servers, with the worst in parentheses.

| Machines | Acknowledged by | p50 ms | p99 ms |
|---|---|---|---|
| 18 | all three | 4.3, 4.1, 3.4 | 10 (20), 19 (50), 9 (12) |
| | three of four | 3.4, 3.4, 3.2 | 8 (12), 8 (11), 6 (11) |
| 8, with more steal | all three | | 17 (20), 17 (79), 15 (64) |
| | three of four | | 12 (54), 10 (16), 11 (49) |

Three of four takes about a third off the p99, and often more off the worst server's. It was not built: it adds half to the replica
traffic, which already is these machines' largest load, and a takeover would need two seals and a new model. It cannot hide a slow
owner or gateway. It is the next thing to try on machines like these.
