# Concurrent checkpoints exceeded the memory limit

**Found by** an independent test, by a model.

**Symptom.** Snapshots of 300 volumes took 1,290 MiB under a limit of 1,024. The SIGTERM of 160 volumes took 632 MiB under a limit of 512. The dirty blocks of many volumes could exceed the limit too.

**Cause.** Each checkpoint read up to 4 MiB before it reserved anything, and nothing bounded their number. Each volume could have a 64th of the budget of dirty blocks, however many there were.

**Fix.** [Slots, a budget for those buffers, and a bound on all dirty blocks](checkpoint-scheduling.md). The peaks are now 341 and 254 MiB, and 210 MiB in a store outage of 170 s.

**Tests.** `concurrent_checkpoints_stay_within_the_memory_limit` and `dirty_blocks_of_many_volumes_stay_within_their_budget`.

**Cost.** At most 16 large snapshots upload at once. On a server with over 64 busy volumes and no successful checkpoint, writes stall sooner.
