# Cases that no test covered

A model's review of the journal listed them. None of these tests found a new bug.

| Case | Test |
|---|---|
| `in_use` during a move, restart or failover | `use_in_transitions` in the cluster tests; see [its bug](use-checked-only-on-current-owner.md) |
| Write-back through stacked devices | `sigterm_saves_a_filesystem_on_stacked_devices`, with two RAID levels on a partition. No test has dm-crypt or LVM. |
| `--planned --durability mixed` | `planned_moves_restarts_and_class_changes_lose_no_write`, which requires a change of the class |
| The permanent loss of two machines | `flushed_write_survives_the_permanent_loss_of_any_two_machines`, with real processes and a gateway, for each survivor; `commit_survives_the_loss_of_two_machines` in virtual time. The fault test replaces lost disks, and removes no server. |

Three changes for [fleets](fleet.md) were removed in turn, to see their tests fail. Times are virtual.

| Removed | Test | With the change | Without it | Limit |
|---|---|---|---|---|
| `gc` checkpoints busy volumes in turn | `gc_checkpoints_busy_volumes_in_turn_by_default` | longest commit 51 ms | 72 ms | 70 ms |
| A periodic checkpoint or a timeout ends the wait for that turn | `gc_of_many_busy_volumes_does_not_wait_for_all_their_turns`, which is new | `gc` takes 26 s | 51 s | 40 s |
| A drain samples its targets for each batch | `concurrent_drains_do_not_each_fill_an_empty_server` | passes | one server gets 96 volumes | 75 |

The new test delays requests for segments by 0.5 s. Its load was chosen from a sweep: with a delay of 2.5 s or more, `gc` takes over 60 s either way.
