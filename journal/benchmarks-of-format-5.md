# What the fixes of format version 5 cost

`a43bc3ed` and `74465299` alternated three times on an otherwise idle machine, by [the manual's method](../docs/benchmarks.md#method). Each used its own generator and emulator.
The host withheld 1 to 7 CPU seconds from a run of 168 s, and the most from the second run of `74465299`. PUTs and cores are the sums of three servers.

| | `a43bc3ed` | `74465299` |
|---|---|---|
| `reference`, `store`: commit p99, ms | 83.1, 76.9, 76.8 | 76.9, 76.9, 76.7 |
| Its read p50, ms | 0.87, 0.86, 0.92 | 0.81, 0.90, 0.86 |
| Its PUTs a second | 283, 283, 282 | 282, 282, 282 |
| Its cores | 1.32, 1.20, 1.20 | 1.12, 1.19, 1.14 |
| `reference`, `replicated`: commit p50, ms | 2.03, 2.06, 2.11 | 1.57, 1.66, 1.52 |
| Its commit p99, ms | 6.2, 4.6, 4.8 | 3.8, 3.8, 3.3 |
| Its read p50, ms | 0.85, 0.88, 0.90 | 0.82, 0.89, 0.81 |
| Its PUTs a second | 40, 42, 40 | 44, 43, 42 |
| Its cores | 2.20, 2.11, 2.18 | 2.06, 2.23, 2.05 |
| `skewed`, `store`: commit p99, ms | 77.1, 77.0, 76.9 | 77.0, 77.1, 77.0 |
| Its longest commit, ms | 92, 368, 381 | 83, 783, 93 |
| `skewed`, `replicated`: commit p99, ms | 4.3, 5.3, 4.2 | 3.6, 4.5, 3.0 |
| 160 `store` volumes on one server: commit p99, ms | 79.8, 79.4, 79.6 | 79.4, 80.3, 79.2 |
| Four plain connections: commit p99, ms | 146, 146, 146 | 146, 146, 146 |
| Sequential write, MiB/s | 813, 742, 756 | 806, 778, 757 |
| Cold sequential read, MiB/s | 1,300, 1,213, 1,177 | 1,308, 1,047, 1,268 |
| Random write, thousand IOPS | 91, 82, 69 | 86, 64, 86 |
| Cached random read, thousand IOPS | 52, 54, 49 | 52, 40, 55 |
| A killed server, `store`: longest commit, s | 0.61, 0.59, 0.61 | 0.66, 0.68, 0.62 |
| The same, `replicated` | 0.79, 0.87, 0.79 | 0.77, 0.74, 0.76 |

The main job of `store` volumes is unchanged, and `replicated` commits are about a quarter faster. Two costs lie outside the release's range: the failover of `store` volumes takes about 50 ms longer,
and `replicated` volumes send 2 more PUTs a second. Neither was traced to a commit. The single commits of 0.3 to 0.8 s occur in both versions, and were not diagnosed.

## After the last fixes

The scheduler's treatment of reads changed after those runs. So `a43bc3ed` and `2af35b74` alternated three more times on the main job. The host withheld 17 CPU seconds from the third run of `2af35b74`, and under 2 from each other.

| | `a43bc3ed` | `2af35b74` |
|---|---|---|
| `reference`, `store`: commit p99, ms | 83.8, 76.4, 76.6 | 76.9, 77.2, 77.8 |
| Its read p50, ms | 0.88, 0.75, 0.75 | 0.83, 0.90, 0.92 |
| Its PUTs a second | 283, 282, 282 | 282, 282, 282 |
| Its cores | 1.32, 1.06, 1.09 | 1.16, 1.20, 1.24 |
| `reference`, `replicated`: commit p50, ms | 2.05, 1.77, 1.85 | 1.58, 1.65, 1.76 |
| Its commit p99, ms | 5.6, 3.5, 3.9 | 3.2, 3.4, 9.5 |
| Its read p50, ms | 0.84, 0.76, 0.79 | 0.86, 0.88, 0.92 |
| Its PUTs a second | 41, 42, 43 | 44, 45, 48 |
| Its cores | 2.23, 1.88, 2.00 | 2.15, 2.19, 2.20 |
| `skewed`, `store`: commit p99, ms | 77.0, 76.9, 77.1 | 77.1, 77.2, 77.1 |
| `skewed`, `replicated`: commit p99, ms | 3.9, 3.5, 5.7 | 3.6, 3.7, 4.4 |

The p99 of `store` commits is again the same. The gain of `replicated` commits is smaller here, about a tenth of the p50, and their p99 shows none. By the medians, the servers use about 10% more CPU time and a cached read takes 0.1 ms longer, which
the first comparison did not show; the ranges overlap, except for the `replicated` reads.

## After the fixes of tenants and handovers

Those add a counter to the path of each reply. `a43bc3ed` and `f1bd0552` alternated three times. The host withheld 6 CPU seconds from the second run of `f1bd0552`, and at most 2.1 from each other.

| | `a43bc3ed` | `f1bd0552` |
|---|---|---|
| `reference`, `store`: commit p99, ms | 85.9, 77.1, 77.2 | 76.7, 78.1, 77.1 |
| Its read p50, ms | 1.00, 0.92, 0.92 | 0.85, 1.02, 0.87 |
| Its PUTs a second | 283, 283, 284 | 282, 282, 282 |
| Its cores | 1.46, 1.21, 1.20 | 1.16, 1.37, 1.19 |
| `reference`, `replicated`: commit p50, ms | 2.32, 2.08, 2.06 | 1.60, 1.90, 1.61 |
| Its commit p99, ms | 6.9, 4.4, 4.7 | 3.7, 4.8, 4.1 |
| Its read p50, ms | 0.92, 0.85, 0.88 | 0.85, 0.99, 0.85 |
| Its PUTs a second | 41, 43, 41 | 44, 43, 43 |
| Its cores | 2.33, 2.11, 2.16 | 2.14, 2.37, 2.13 |

The additional CPU time and read latency of the previous comparison do not recur.
