# Sequential writes on two cores

## Problem and result

`sequential-write` gave 1,436 to 1,493 MiB/s at `605d731f`, and 1,123 to 1,188 through a gateway. At `a43bc3ed` it gave 740 to 830, and 720 to 810.
That looked like a regression, but the method had changed too. In the older runs the three servers shared 6 cores, so the volume's owner could use all of them.
In the newer runs each server had 2.

**The number of cores explains most of the difference.** On 2 cores the release `1360de2b` also stays below 830 MiB/s, and on 6 cores the new code exceeds 1,100 in its best runs.
A loss of 5% to 10% through a gateway remains possible. No code was changed.

## Measurements

Each run wrote 4 GiB through a gateway, with the store at 50 ms. The builds alternated, and each used its own generator, gateway and store.
The machine had a load average of 50 to 120, and builds at the lowest priority shared the measured cores. `9b8b90b5` was compiled incrementally, unlike the others.

| Server cores | Build | MiB/s | The owner's CPU seconds for each GiB |
|---|---|---|---|
| 2, load above 100 | `1360de2b` | 554, 664, 659 | 2.37, 2.02, 1.94 |
| | `a43bc3ed` | 678, 594, 651 | 2.01, 2.26, 2.00 |
| 2, load about 50 | `1360de2b` | 699, 779, 826, 826, 800, 742, 745 | 1.66 to 2.08, mean 1.87 |
| | `9b8b90b5` | 707, 678, 726, 732, 765, 685, 737 | 1.72 to 2.20, mean 1.96 |
| 6, load about 50 | `1360de2b` | 962, 941, 928, 1,021, 986 | 1.93 to 2.17, mean 2.06 |
| | `a43bc3ed` (last three rounds) | 857, 1,117, 900 | 2.02 to 2.17, mean 2.10 |
| | `9b8b90b5` | 833, 789, 1,145, 883, 936 | 1.88 to 2.49, mean 2.15 |

On a plain connection `9b8b90b5` wrote 695 and 833 MiB/s on 2 cores, and 1,036 and 1,061 on 6.
Earlier runs at a load above 100 gave 430 to 810 MiB/s, and hardly separated the two layouts.

`9b8b90b5` was slower than `1360de2b` in 10 of these 12 pairs, by 5% to 7% in the means. A further pair under `perf` gave 796 against 970 MiB/s.
In that profile the gateway spends about 0.05 s for each GiB in XXH3, presumably for the [hash chain](write-hash-chain.md). The cause of the difference was not isolated.

## The limit on two cores

The background pool has half as many threads as the server has cores, so that commits find a free core. On 2 cores **one thread compresses every segment**.
It needs 0.9 to 1.15 s for each GiB, about a third of it in LZ4. That allows 900 to 1,150 MiB/s if nothing preempts it, but the request threads do.

| 2 cores, from `schedstat` | Duration of the load | The background thread ran | It waited for a core |
|---|---|---|---|
| `1360de2b` | 8.1 s | 4.6 s | 3.5 s |
| `a43bc3ed` | 5.4 s | 3.5 s | 1.7 s |

A second background thread could reach at most about 1,050 MiB/s, since the whole server needs 1.9 s for each GiB. It was not tried, because it would leave no core free for commits.

## Wrong guesses

The suspects were the shard scheduler's limits, the budgets that follow from `--memory-limit`, and the bound on the bytes of log entries in flight.
With the store at 400 ms the CPUs are no limit, so the throughput shows how much is in flight. Each cell is one run of 1.5 GiB, in MiB/s:

| | `1360de2b` | `a43bc3ed` | A debug build of about `9b8b90b5` |
|---|---|---|---|
| Writes through a gateway | 190 | 196 | 194 |
| Writes on a plain connection | | | 300 |
| Cold reads through a gateway | 36 (the store confirms each read) | 233 | 240, 249 |

At 50 ms the same amounts in flight would allow 1,500 MiB/s of writes through a gateway, and 1,850 of reads. So those limits are not the cause.
Cold reads, which fell from 1,420–1,610 to 1,220–1,330 MiB/s with the same change of method, were not compared at 50 ms.
