# What the fixes of version 5 cost on the main job

Release builds of `a43bc3ed` and `ead3e2aa` alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with default settings and the store at 50 ms.
Both classes ran side by side on separate cores, each with three 2-core servers. Every read was checked.

```sh
SERVER_CORES='0-1 2-3 4-5' STORE_CORES=6-7 CLIENT_CORES=8-13 scripts/run-benchmark skewed --via gateway --volumes 120 --duration 40s
```

| In the order of the runs | `store`, before | `store`, after | `replicated`, before | `replicated`, after |
|---|---|---|---|---|
| Commit p50, ms | 68.1, 65.3, 65.3 | 64.7, 65.5, 65.2 | 1.83, 2.07, 2.00 | 1.75, 2.09, 1.96 |
| **Commit p99, ms** | 85.4, 77.8, 77.5 | 76.8, 78.0, 77.6 | 5.6, 3.9, 3.9 | 3.3, 4.9, 3.7 |
| Longest commit, ms | 173, 225, 91 | 223, 337, 274 | 29, 305, 187 | 266, 270, 35 |
| Read p50, ms | 0.80, 0.96, 0.95 | 0.78, 0.98, 0.90 | 0.78, 0.90, 0.87 | 0.76, 0.91, 0.86 |
| Read p99, ms | 5.2, 4.0, 4.1 | 3.3, 4.1, 3.9 | 2.4, 1.9, 2.0 | 1.6, 2.0, 1.8 |
| Longest read, ms | 15, 11, 21 | 376, 375, 108 | 12, 337, 154 | 364, 304, 5 |
| PUTs a second, of all three servers | 284, 284, 283 | 284, 284, 284 | 42, 42, 43 | 44, 45, 42 |
| Cores, of all three servers | 1.27, 1.26, 1.23 | 1.07, 1.28, 1.19 | 2.19, 2.24, 2.17 | 1.97, 2.25, 2.14 |

No percentile differs by more than the runs of one build do. **The longest `store` read was higher in all three runs after the fixes.** Both builds have such reads in some `replicated` runs.
They look like the pause of a move, but the moves were not counted, so it is open whether the new build moves `store` volumes more often.

The fixes were measured only together. Later commits were not timed, among them the [earlier log state](put-rate.md) of `replicated` volumes, which adds about one PUT a second for each server.
