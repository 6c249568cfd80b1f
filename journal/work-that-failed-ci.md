# Work that failed CI, and what was kept of it

The commit `4217cca6` followed the release `a43bc3ed`. It passed `.ci/run` once, and then failed it in one of 1,826 tests:
`encryption::markers_of_tenants_reach_no_file_and_a_purge_spares_the_others`. That failure was not diagnosed, since it is in a feature that was left out.
Its single commits are lost. Its tree is the commit `28860883`, which is in the history through a merge that changes no file.

| Kind | Content | Decision |
|---|---|---|
| Features | Encryption at rest, the rotation of master keys, `tenant delete --purge` | Left out. Bugs come first. |
| Speed | Fewer store requests for a short-lived fork, batches of tombstones, the prefetch of a template's streams | Left out. They are interleaved with the features, and no independent test has seen the last one. |
| Format | It added fields to version 4, and wrote that version's fixture again | Left out. Version 4 is released, so fixes that need a field [use version 5](format-version-5.md). |
| Limit | A server with replicas needed a memory limit of 768 MiB | [Left out](memory-limit.md#the-excess-at-512-mib). |
| Fixes | [Starved checkpoints](overload.md), [starved reads](shard-scheduler.md#reads-that-starved-after-an-outage), [a closed connection](replies-waited-for-their-own-backlog.md), log entries that were bounded only by count, and those of the agent, the backup catalog and the fences | Taken hunk by hunk, each with its tests. |
| Measurements | [The fleet](fleet-with-slow-machines.md), [Ceph](ceph-comparison.md), [three versions](benchmarks-of-three-versions.md), [sequential writes](sequential-writes-on-two-cores.md) | Taken. The commits `9b8b90b5` and `0a51ee32` that they name were among the lost ones. |
| Tests | Six more fuzz targets, and a check of all promises on builds with encryption | Left out, since they use the features' types and tenants. |

**Found there, and not diagnosed.** After a restore, one seed's `gc` seemed never to end beside a volume at its snapshot limit. In another, `gc` took 230 s while it
compacted one segment in each call. Seeds do not carry over to other code. Both tests `fleet_of_150_servers_survives_each_failure_*` failed: the loss of 15 servers
stalled `store` volumes for 9.2 s and `replicated` ones for 11.5 s, and the next partition for 22 s.
