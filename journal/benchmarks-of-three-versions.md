# Benchmarks of three versions

Release builds of the first version (`e37b4db`), the previous release (`1360de2b`) and `9b8b90b5` alternated three times on an otherwise idle machine, by the
[manual's method](../docs/benchmarks.md#method). Each used its own generator and emulator. The host withheld 128 and 27 CPU seconds from the first round, and 1 to 4 from the others.
The commits after `9b8b90b5` change attaches, keys, backups and the agent, and were not timed.

| Through gateways | `e37b4db` | `1360de2b` | `9b8b90b5` |
|---|---|---|---|
| `store`, skewed: commit p50; p99, ms | 152, 150, 150; 220, 213, 211 | 68, 65, 65; 84, 77, 77 | 66, 65, 65; 79, 77, 77 |
| Read p50; p99, ms | 0.56–0.64; 1.9–4.8 | 62–64; 73–77 | 0.80–1.13; 3.3–4.8 |
| PUTs; GETs a second; cores, for each server | 512–517; 7–22; 0.43–0.48 | 94; 54; 0.26–0.37 | 94–95; 7–11; 0.35–0.41 |
| `store`, even: commit p99, ms | 1,975, 1,323, 1,701 | 86, 77, 77 | 78, 77, 77 |
| `replicated`, skewed: commit p50; p99, ms | | 2.1, 1.74, 1.82; 5.4, 3.2, 3.4 | 1.99, 1.89, 1.91; 5.3, 3.6, 3.5 |
| PUTs a second; cores | | 19–20; 0.71–0.80 | 14–15; 0.71–0.72 |
| `replicated`, even: commit p99, ms | | 8.6, 3.2, 4.3 | 3.1, 3.2, 3.6 |

The commit p99 of one quiet machine did not change measurably since the release, in either class. `store` was already within 3 ms of its lower bound.
The gains are the cached reads, which are about 75 times as fast, and fewer GETs and `replicated` PUTs. The peers' confirmations cost a `store` server about 0.08 cores.

## Two differences that came from the method

- An earlier comparison had a `replicated` p99 of 4.8 to 9.1 ms, above the release's in each pair. Two other clusters wrote their caches to the replicas' disk there. With that disk unshared, the difference is gone.
- Sequential writes seemed to have halved. The older figure had [six cores instead of two](sequential-writes-on-two-cores.md).

## Slower than an earlier release

900 concurrent snapshots of one volume take 6.6 to 8.2 s if it is idle, and 12.3 to 12.8 s if it is in use. The manual had 3 s, from a release before the copy of the snapshots
and the records of keys. `1360de2b` was not timed, and the cause is not established.
