# The tests that replace the regression seeds

**Found by** a review of the test history, by a model. The list of 123 failed seeds was deleted, since each change shifts a
seed's run. That left some fixes without a test. [Their causes](simulation-bugs.md) are described separately.

Each test of this table was seen to fail with its fix undone. *New* marks those that were missing.

| Seeds | Bug | Test |
|---|---|---|
| 67 and 17 others | An open log leaked a late duplicate of an entry. | `cleanup_lists_only_recent_entries_and_collection_all` |
| 915 | A deletion took effect and returned `NotFound`. | *New:* `both_attempts_of_a_deletion_succeed` |
| 5800 | An idle release restarted a compaction for ever. | `compaction_beneath_snapshots_outlasts_the_idle_timeout` |
| 28 | A move's write history had no ranges. | `delayed_write_without_a_conflict_is_applied_by_the_next_owner` |
| 12, 13, 39 | A shutdown missed a running acquisition. | `shutdown_during_an_acquisition_keeps_the_token` |
| 173403, 182422 | A later incarnation executed a refused restore. | `restore_that_is_addressed_to_an_earlier_incarnation_is_not_executed` |
| 1001598, 1004695, 1009534 | A server judged a request's age by its own lease. | *New:* `only_the_age_of_a_loss_bounds_the_age_of_a_request` |
| 1011488 | A fork was accepted across a forced attach. | *New:* `no_lease_proves_that_a_request_follows_the_end_of_an_attachment` |
| 2020395 | A retry was refused for a loss that its first attempt had accepted. | *New:* `retry_accepts_the_loss_that_its_first_attempt_has_accepted` |
| 4399 | A later owner's lease was applied to an earlier loss. | *New:* `only_the_age_of_a_loss_bounds_the_age_of_a_request` |
| 2001034 | A listing went back by one key for each empty page. | `deletion_of_listed_keys_costs_logarithmically_many_requests` |
| 2003302 | Each request restarted the closing of a rebuilt log. | `rebuilt_log_without_a_monitor_is_closed_after_the_request_times_out` |
| 2017267 | A forced restore returned `data_loss` after another server's acquisition. | *New:* `forced_restore_succeeds_if_another_server_acquires_its_damaged_volume` |
| 829, 2509 | A server forwarded a connection to itself. | `server_that_rejoins_forwards_no_connection_to_itself` |

- **Two older tests had stopped detecting their bug.** That of 2003302 passed because the periodic scan closed the log; it now
  postpones the scan. `retry_is_refused_by_a_server_with_a_longer_lease_than_the_failed_owner` no longer depends on a lease,
  since the owner states the age of a loss. The new tests of the guard use an owner that cannot.
- **915 has two safeguards.** The recording of a refusal also finds the deletion, so the test fails only without both.
- **5800 had a second fix,** by which the end of one compaction does not release the volume of another. Two concurrent collections
  behaved no worse without it, so it has no test.

These were not run with their fixes undone for this table:

| Seeds | Bug | Test |
|---|---|---|
| 7682, 76540, 106284, 14608, 135483 | A dead forwarder's write replaced a newer one. | `write_of_a_dead_forwarder_is_not_applied_after_an_immediate_reconnect`; mutation `forwarded-write-not-confirmed` |
| 18516 and 11 others | A forwarder's session outlived its power loss. | `session_of_a_forwarder_ends_after_its_power_loss` |
| 638 | A late drain acted on the next process. | The tests of drains in `repeated_requests.rs`. The simulator no longer restarts drained servers. |
| 565, 1360, 3145 | A backlog closes a healthy connection. | Open: `delayed_connection_survives_beside_another_writer` |

The other seeds showed errors or costs of the simulator and its checker, except 64111, which was never diagnosed.
