# Review of the tests that changed with the work on latency and overload

A model that wrote none of them read each change to an existing test, fixture, simulator check and mutation from `bd374b6c` to `0b68166d`. None was run.

| Test or check | Change | As strict as before? |
|---|---|---|
| Nine expected failures: four in `checkpoint_scheduling.rs`, and those of dirty blocks, stalled reads, the activation's wait, the deleted tenant and the content token | `should_panic` removed; same bodies | Yes |
| `usage_counts_the_reads_...`, `error_names_the_awaited_peers_...`, `first_write_before_disc_...`, `late_copy_of_a_refused_call_...` | Moved, or functions extracted; same limits; one more variant | Yes |
| `bulk_write_does_not_congest_a_slow_link` | Limit of 1.25 times the data instead of 2, a minimum utilization, a second rate, and a latency of 50 ms | Stricter |
| `stalls_of_all_servers_cause_few_set_changes`, `peer_with_a_slow_disk_is_replaced` | 0 replacements instead of 24; a delay of 15 ms instead of 60 | Stricter |
| `resumed_device_does_not_take_the_volume_from_a_continued_source` | Kills the gateway earlier | Stricter |
| `paused_prune_stops_if_a_rebuilt_catalog_has_lower_run_numbers` | A slow wall clock creates the lower numbers; same assertions | Yes |
| `Host::resume_as` | The resumed process continues the monotonic clock, as on one host | Yes; a resume with another clock origin is no longer covered |
| `takeover_holds_no_record_that_a_checkpoint_covers` | 200,000 synthetic records instead of 200 from a real server; compares each replayed record | **Partly.** The old workload would still fail, since logs below 8 MiB are not filtered. Only this synthetic log exercises the filter |
| `servers_without_measurements_receive_only_surplus_volumes` | The first assertion has a punctual source instead of a stalling one | **Looser.** No unit test now shows that a stalling server gives nothing to unmeasured servers |
| `recent_moves_of_the_cluster_reduce_a_batch` | Inputs doubled | **Looser**, by design: slow servers have twice the limit of moves |
| `server_with_a_slow_log_gives_half_of_its_volumes_and_then_waits` | Replaced, with its rule | **Looser**, by design: all volumes may leave, and no test requires the wait |
| `lateness_of_most_servers_causes_no_move` | Replaced by tests of `DelayLimits` | Yes for commits; their unit tests have no stalls of most servers |
| Unit tests of `peer_lag.rs` | 10 s of samples instead of 2 s; two more negative cases | **Looser** in the time to detection. The cluster tests still limit it to 3 or 4 s |
| Simulator: a seal below a log's end | Also allowed if a secondary object of that entry was damaged | **Looser**, only with the new fault: one damaged object suffices, although the other may be intact |
| Simulator: leaked objects and deletions | Secondary seals may stay; a new check of secondary deletions | Yes |
| Simulator: rounds and faults | A quarter of the sharded seeds lose their last round to `LostSecondaryEntry`; stalls precede half of the shard outages | Same checks, but those seeds have other histories. No required counter was removed |
| Mutations `copy-not-awaited`, `read-resolves-set-change`, `set-changed-without-drain` | A fixed timeout of 1 s; only a set without a successor; both drains removed | Equivalent for the old code paths. No mutation removes only the successor's drain, or resolves a joint set by a read |
| Seven other mutations | Follow the source text | Yes |
| `models/handover.pml` | One more writer, assertion and three variants; the existing assertion admits that writer | Stricter |
| Emulator (not listed by its authors) | Reports the progress of bodies; same delays and faults | Yes |
| Fixtures of the log, replicas, formats, fleet, volume state and gateway link (mostly not listed) | New fields, two shards, visibility | Yes |
| `commits_and_leases_recover_on_shards_that_an_outage_has_saturated` | The limit applies to three seeds of three instead of two | Stricter |
| `most_commits_catch_up_on_shards_that_an_outage_has_saturated` (an ignored expected failure) | Deleted with its fix | **Partly replaced.** It ran 256 seeds for a failure of one seed in 60; the remaining test runs three |
| `commits_end_soon_after_an_outage_of_slow_shards`, two more mutations | The same limit, asserted after the last seed; the mutations follow the source text | Yes |

## What was restored

By another model, which had written none of those changes. Each of these tests passed without a change of the product.

| Verdict above | Now |
|---|---|
| Only a synthetic log exercises the filter. | `takeover_of_a_long_log_holds_no_record_that_a_checkpoint_covers` has 160,000 commits of a real server. A log below 8 MiB keeps its covered records by design. |
| A stalling server beside unmeasured servers | That rule has left the planner: `no_server_is_slow_beside_servers_without_measurements`. |
| The doubled inputs | `recent_moves_of_the_cluster_reduce_a_batch_of_surplus_volumes_at_half_that_count` has the original inputs, for the moves that keep the original limit. |
| No test requires the wait after half of the volumes. | `load_change_discards_the_waits_but_not_the_stalls`. It does not cover the balancer's call of that function. |
| No stalls of most servers | `stalls_of_most_servers_make_none_slow` |
| 10 s of samples | `healthy_peer_that_starts_to_lag_is_an_outlier_within_about_two_seconds` has the original patterns. Two take 2 s as before. Stalls of 300 ms take 2.3 s, since two of them no longer suffice. |
| Three seeds instead of 256 | 16 seeds have the limit in CI, and the ignored test is back. |
