# The default class beside release 0.1.0

**Question.** Did replication and the work on tail latency make the `store` class worse than at 9dea559?

**Method.** `scripts/run-benchmark` on an otherwise idle virtual machine with 32 AMD EPYC cores, whose memory had been touched. Up to eight
workloads ran side by side, with one disk. `SNAPDISK` named a wrapper that runs `server` from either build, and the store, gateways and
generator from the new one. The new build is cc54fb7 with the changes of 331ecc7 and 384d278. The builds alternated, and every read was checked.
For the rows with three servers, the script's replica options were removed, since 9dea559 rejects them.

| Workload | Measure | 9dea559 | New |
|---|---|---|---|
| `reference --duration 36s` | p99 ms | 75.7, 75.6, 75.5 | 75.7, 75.5, 75.4 |
| | PUTs a second | 49.4, 49.1, 49.1 | 49.0, 49.0, 49.0 |
| | Cores | 0.23, 0.23, 0.25 | **0.26, 0.25, 0.24** |
| | RSS MiB | 320, 302, 309 | 304, 296, 286 |
| With `tail_probability` 0.02 | p99 ms | 136, 136, 134 | 131, 131, 134 |
| With the profile `amazon-s3` | p50 ms | 59.2, 61.6, 59.3 | **61.1, 63.6, 61.5** |
| | p99 ms | 120, 123, 118 | 121, 119, 123 |
| With `--volumes 160` | p99 ms | 71.6, 71.8, 71.9 | 71.8, 71.2, 70.8 |
| | PUTs a second | 80.5, 79.8, 80.3 | 80.5, 79.2, 80.0 |
| | Cores | 0.72, 0.72, 0.76 | **0.86, 0.84, 0.80** |
| `noisy --duration 10s` | Worst volume's p99 ms; 76 undisturbed | 111, 114, 138 | 111, 107, 139 |
| `idle --duration 8s` | Flush p50 ms | 51.0, 51.1, 51.2 | 51.1, 51.2, 51.0 |
| | With a FUA write | 102.0, 101.9, 102.1 | 102.0, 102.0, 101.9 |
| One idle server with one volume | Requests a second | 2.5, 2.5, 2.5 | **3.0, 3.0, 3.0** |
| `sequential-write`, 8 cores | MiB/s | 1,514, 1,380, 1,466 | 1,616, 1,494, 1,812 |
| Cold `sequential-read` | MiB/s | 1,605, 1,467, 1,575 | 1,538, 1,596, 1,637 |
| `random-write --duration 3s` | 1,000 IOPS | 115, 102, 101 | 111, 119, 130 |
| `random-read --duration 3s` | 1,000 IOPS | 165, 114, 131 | 157, 173, 193 |
| `cold-start` after `age --size 4GiB --requests 400000` | Seconds; 377 MiB fetched | 2.10, 2.08, 2.04 | **2.21, 2.21, 2.18** |
| With a recorded working set | Seconds; 2.8 MiB fetched | 0.52, 0.51, 0.53 | 0.48, 0.53, 0.50 |
| 40 gateways on one of three servers, which is killed | Longest stall, s | 1.80, 1.70, 1.66 | 0.56, 0.50, 0.55 |
| Paused after 5 s | | 1.67, 1.65, 1.76 | 2.01, 1.99, 2.02 |
| Paused after 5.0 to 5.4 s; 15 runs, one core for each server | Median and range | 2.00 (1.73 to 2.45) | 1.95 (1.67 to 2.28) |
| Drained | | 0.36, 0.36, 0.36 | 0.36, 0.32, 0.35 |
| `forks --count 30 --span 1GiB` | Snapshot p99 ms | 205, 205, 206 | 205, 204, 204 |
| | Live fork p99 ms | 359, 358, 358 | 358, 358, 358 |
| | 4,000 forks, s | 4.52, 4.47, 4.58 | 4.59, 4.55, 4.62 |

The rows in bold are worse. The cold start probably pays for [prefetching on the background threads](prefetching.md). The causes of the
others were not sought. A pause at a fixed time looked 0.3 s worse too, but it always meets the same phase of the lease renewals.

cc54fb7 also ran alone, three times for 62 s. `reference` had a p99 of 75.8 to 76.2 ms, and `skewed --via gateway` 76.9 to 77.7 ms.
160 volumes made 77 PUTs a second. During a store outage of 60 s, which began with the load, the RSS peaked at 115 to 122 MiB.
