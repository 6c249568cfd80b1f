# Baseline: a checkpoint for each flush

Commit `e37b4db`, tagged `baseline`. A flush uploads a segment and then replaces the manifest. The
shared log was written in the same step and is in that commit, but is not its default. The mode
remains available as `--commit-mode checkpoint-per-flush`.

Method: `scripts/run-benchmark WORKLOAD` on an otherwise idle 8-core virtual machine (AMD EPYC), with
2 cores for the server and a store latency of 50 ms. One run each, of 100 s. Every read was correct.

| Workload | Flushes/s | p50 ms | p99 ms | PUTs/s | Cores | RSS MiB |
|---|---|---|---|---|---|---|
| `reference` | 774 of 800 | 1,721 | 3,320 | 777 | 0.63 | 408 |
| `skewed` | 801 | 152 | 216 | 565 | 0.79 | 387 |
| `reference`, 2% of requests 100 to 400 ms slower | 758 of 800 | 2,615 | 5,509 | 776 | 0.64 | 406 |
| `idle`, one flush | | 105 | 110 | | | |
| `idle`, a flush and a FUA write | | 210 | 212 | | | |

The even load overloads it, so those latencies are lower bounds that grow with the run's length. A
checkpoint takes a little over 100 ms, and a flush waits for the running one and then its own. With
4 flushes in flight for each volume, that completes just under the offered 20 a second.
