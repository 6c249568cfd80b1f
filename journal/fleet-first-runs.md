# The first fleet runs, before release 0.1.0

## Method

Each server adds the [reference load](../docs/bench.md) of 40 volumes, each with 20 commits and 10 checked
reads a second, through one gateway for each volume. The cluster chooses the owners, and the servers
have default settings. Each shard is an in-memory [emulator](../docs/emulator.md) with 50 ms of latency and S3's
limits of 3,500 writes and 5,500 reads a second for each prefix.

| Build | Commit | Servers | Cores of a server | Cores of a shard | Generators on 8 cores |
|---|---|---|---|---|---|
| A | before `42a5d79` | 1 to 150 | 2, pinned, of 3 | 8 | 4 |
| B | `460abe3`, without congestion control | 10 | 2 | 3 | 5 |
| C | `5ce7284`, with its first version | 10 | 2 | 3 | 5 |
| D | `153e241` | 50 | 2 | 3 | 5 or 6 |

These are shared virtual machines with 4 GiB a core, whose processors differ by up to a factor of 2.
Traffic went through tunnels that use the machines' own cores, so it is slower than on a real
network. There was no TLS.

## Scaling

| Build | Servers | Shards | Commit size | Runs | Commits a second | p50 (ms) | p99 (ms) | PUTs a second for each server |
|---|---|---|---|---|---|---|---|---|
| A | 1 | 1 | 4 KiB | 5 of 15 s, on machines with other light load | 800 | 68 to 75 | 83 to 102, median 93 | not measured |
| B | 10 | 1 | 4 KiB | the first 13 s of one | 8,000 | 76 | 104 | 48.4 |
| D | 50 | 10 | 4 KiB | the first 33 s of one | 40,000 | 79 | 140 | 49.2 |
| A | 150 | 30 | 4 KiB | the first 100 s of one | 120,000 | 73 | 97 | 49.2 |
| A | 1 | 1 | 24 KiB | 5 of 100 s | 800 | 72 to 75 | 88 to 101, median 99 | 49.2 to 49.4 |
| A | 10 | 2 | 24 KiB | 3 of 100 s | 8,000 | 75 to 79 | 96; 3,979; 7,238 | 47.5 to 49.2 |
| A | 50 | 10 | 24 KiB | 1 of 100 s | 37,500 of 40,000 | 81 | over 35,000 | 47.0 |
| A | 150 | 30 | 24 KiB | 1, stopped after 80 s | | | collapsed | |

- **150 servers, 4 KiB.** Neither the store nor the generators were the limit. The busiest shard
  received 23 MB/s and used 1.1 of its 8 cores. The busiest generator machine used 5.1 of 8 cores, and
  the generators' lateness had a p99 of 2.2 ms. All 60 GiB that were written were read back.
- **50 servers, 4 KiB.** The generators' machines set the p99. It was 195 to 209 ms for the generators
  on one of the nine, and 91 to 122 ms on the others, although all used the same servers. This run has
  no one-server reference on the same machines.
- **24 KiB.** The store was the limit: a shard needed about 90 MB/s on average, and its machine's
  intake sometimes fell to 60 MB/s. The largest run that fit had 10 servers, in one of three attempts.

### Idle servers

| Servers | Build | Store requests a second | Sockets | Memory | Takeover of 40 volumes |
|---|---|---|---|---|---|
| 10 processes on one machine | A | 9.7 | 24 | 22 MiB | |
| 50 | A | 9.6 | 24 | 22 MiB | |
| 150 | A | 9.6 | 23 | 23 MiB | |
| 4 in virtual time | D | 9.4 | | | 1.7 to 1.9 s |
| 100 | D | 9.4 | | | 1.7 to 2.0 s |
| 1,000 | D | 9.4 | | | 1.6 to 2.0 s |

The figures are for each server, without volumes. The last three rows are four seeds of
`cargo test --release -p snapdisk-server --test cluster cost_per_server -- --include-ignored --nocapture`.
A busy server's connections do grow with the number of shards, since it keeps a pool for each: about
240 sockets with 10 or 30 shards, and about 3,000 while its caches are cold.

## Failures

The first two columns are one run of 50 servers at 4 KiB, with the reports of all 2,000
volumes. The last column is for comparison, and covers only 600 of 6,000 volumes in most rows.

| Event | Longest commit, 50 servers, build D | p99 of the other volumes | Longest commit, 150 servers, build A |
|---|---|---|---|
| One server killed | 2.5 s | 133 ms | 2.7 and 3.1 s |
| One paused for 30 s and woken | 2.2 s | 126 ms; 125 ms after it woke | 2.1 s |
| A snapshot of every volume, in 16 s | 0.44 s | 128 ms, of all | 0.30 s, in 65 s |
| `snapdisk gc`, with almost nothing to delete | 0.36 s | 154 ms, of all | 0.24 s |
| 10% cut off from everything, then killed | 3.2 s | 114 ms | 5.0 s |
| Two (at 150: five) cut off from servers and clients, but not the store | 3.6 s | 120 ms | 6.8 s |
| Rolling restart of all, one every 0.35 s | 2.8 s | 1,112 ms, of all | 0.55 s |
| Store outage of 30 s, right after it | 36.4 s | | over 120 s |

- "Other volumes" are the commits of the two seconds before the first stalled volume resumed.
- Only the paused and the two partitioned servers were fenced, and no request returned an error.
- The restart was too fast for 50 servers. An exit took 2 to 10 s, so about a third of them were
  draining at once. In its first 10 s, the longest commit took 0.9 s. New owners start with cold caches,
  and the store served 39,000 GETs a second.
- The outage began before the restart had ended. Four servers could not move their volumes in time and
  exited with an error, and seven could not start, so 43 carried the rest of the run.
- During the outage the store received 11,800 attempts a second: 240 for each server, where build A
  made 1,470. Commits resumed within a second of its end. The load is an open loop, so it then sent its
  backlog at up to twice its rate. The median was below 1 s after 39 s, and the slowest volumes were
  2.5 s behind when the run ended after 52 s.
- The final read-back was stopped after 45 s and 21 GiB, before any generator had finished.

### Where a takeover's time goes

Seconds after the failure, from the servers' logs of the same run. Cutting servers off took up to
0.5 s, which the logs' times include. The lease and its margin account for 1.6 s, counted from the
last renewal.

| Event | Eviction | First new owner | Last new owner | Longest commit |
|---|---|---|---|---|
| Kill | | 1.8 | 2.0 | 2.5 |
| Pause | | 1.8 | 1.9 | 2.2 |
| 10% lost | | 2.0 | 2.8 | 3.2 |
| Partition | 2.0 to 2.3 | 2.9 | 3.6 | 3.6 |

A closed log's volumes go to ten servers, each of which reads all of the log's indexes from one shard.

## A store that is short of bandwidth

Servers [lower their request limits](../docs/object-store.md#congestion) on a congested shard. That protects
leases and commits from reads, retries and checkpoints. It cannot add capacity: **give a self-hosted
store several times the bandwidth of the steady load.**

Each row is a rolling restart and then a 30 s outage.

| Store | Measure | Without the limits | With them |
|---|---|---|---|
| 8 servers in virtual time, reads that miss, 2 shards of 1.6 MB/s; five seeds | Median commit, in the 60 s from the outage's start | 13 to 36 s | 4.5 to 7.3 s |
| | Runs that fenced a healthy server | 2 | 0 |
| 8 processes on one busy machine, 5 commits a second for each volume, 2 shards of 10 MB/s; builds B and D, one run each | Attempts a second in the outage | 6,100 | 1,400 |
| | Median commit, 45 to 75 s after the outage | 16 s | 0.23 s |
| | Backlog cleared | not within 75 s | after 66 s |
| 10 machines, one shard capped at 40 MB/s, which the steady load alone reached; builds B and C, one run each | Attempts a second in the outage | 7,300 | 2,050 |
| | Longest commit | 68 s | 57 s |
| | Backlog cleared 55 s after the outage | no | no |

The virtual case is `commits_and_leases_recover_on_shards_that_an_outage_has_saturated`, which CI runs.
None of these small runs showed the chain of takeovers that stalled 150 servers of build A, with or
without the limits. [The journal](fleet.md) has every attempt.

## Sizing and cost

From build A, for 150 servers with 6,000 busy volumes of 40,000, at S3 Standard's prices, for 30 days of
uninterrupted peak load. Machines and traffic are not priced.

| Item | Each server | Fleet | Price | Each month |
|---|---|---|---|---|
| CPU of the server process, at 24 KiB | 0.3 to 0.5 of 2 cores | 300 cores | | |
| Memory, at 24 KiB | 0.4 GiB; up to 0.75 GiB after an outage | 150 GiB, at 1 GiB each | | |
| Disk cache | 8 GiB | 1.2 TiB | | |
| Uploads, at 24 KiB | 17 MB/s | 2.6 GB/s, extrapolated | | |
| PUTs a second | 49.2 | 7,380 | $0.005 per 1,000 | $95,600 |
| LISTs a second | 1.9 | 285 | $0.005 per 1,000 | $3,700 |
| GETs a second | 12.6 | 1,890 | $0.0004 per 1,000 | $2,000 |
| 40,000 full volumes of 20 GiB, without compression or snapshots | | 781 TiB | $0.023 per GiB | $18,400 |

One PUT for each commit would cost $1.56 million. Most PUTs are log entries, so doubling
`--log-entry-interval` nearly halves their cost, and adds up to 23 ms to a commit.
