# Agents, handovers and backups in the fault test

**Problem.** Independent tests of the release `a43bc3ed` found most of its losses in the host agent, live migration and backups. The fault test used none of them.

| Option | Verdict |
|---|---|
| Add them to the existing phases | Rejected. That changes the workload of the five runs in CI, and halves their time with plain clients and gateways. |
| Separate tests with their own cluster and faults | Rejected. The faults and the checker would exist twice. |
| Two further phases, which `--phases` selects | Chosen. The command runs all four, and CI has one more run with the new two. |

**`migration`.** Two agents hand a volume back and forth. All their clients share one session of the checker, so a write that either has acknowledged may never be missing.
Each handover follows an unflushed write. An agent is killed during half of the attaches, handovers and detaches. The attach never forces, so an orphaned attachment stops its progress.
A 204 for a `DELETE` counts as a flush, and a `DELETE` after a forced end must fail, also after further restarts.

**`backup`.** A full backup overlaps a saved write and a later incremental backup. After `prune --keep 1`, a restore must have that write and all snapshots.

## What they catch

Each phase ran twice on a release build of `a43bc3ed`, with `--duration 90s --volumes 4`. All four runs failed within about a minute.

| Phase | Failure of both runs |
|---|---|
| `migration` | The source's agent restarted during a handover, and then reported that its writes may not be saved. |
| `backup` | The restored volume lacked the saved write: the slower, older backup had counted as the newest. |

With the fixes of the agent and of backups, two runs of each passed, with 405 handovers and 44 restores.

**Not covered.** An incoming gateway that is cut off while its client writes: gateways reach the servers through shared proxies, so the test cannot cut off one alone. The simulator's handover round does that.
