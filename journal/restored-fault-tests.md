# Fault tests that were loosened between `1360de2b` and `a43bc3ed`

**Found by** a review of the test history, by a model. No independent review of these changes was recorded. Another model, which had written none of them, examined each
and made the changes below. A third model, which wrote neither, compared each claim with the code at `1360de2b` and after these changes. It ran no test. The last column has its verdict.

## Looser checks and accepted failures

| Commit | Change | What was done | Test | Verdict |
|---|---|---|---|---|
| `b903d48f`, `81dc1b1c`, `c6d60507` | The limit on the median commit on saturated shards became an expected failure, and was then ignored. | [The scheduler was fixed](slow-recovery-of-saturated-shards.md) earlier, and the limit of 10 s was back for 3 seeds. It now also applies to the 16 seeds of the test of starvation. The run of 256 seeds is back as an ignored test that must pass; it has not been run. | `commits_and_leases_recover_on_shards_that_an_outage_has_saturated`, `no_commit_starves_on_shards_that_an_outage_has_saturated`, `most_commits_catch_up_on_shards_that_an_outage_has_saturated` | **Restored**, and stricter: the same fleet and limit, for 16 seeds instead of one. The ignored run proves nothing until someone runs it. |
| `a43bc3ed` | Seed 595 left CI's range. | Nothing: `3a2528c2` had fixed its bug, and returned it to the range. A seed's run shifts with each change, so a directed test has that case. | `restarted_owner_needs_no_declaration_after_the_loss_of_its_state_before_its_first_set` | **Restored.** The range is all of 0..1000, and the directed test needs no operator. |
| `e4a3d539` | 24 replacements of peers instead of 0, and a slow disk of 60 ms instead of 15 | Nothing: [the policy was fixed](equal-stalls-replaced-peers.md), and both values are back. | `stalls_of_all_servers_cause_few_set_changes`, `peer_with_a_slow_disk_is_replaced` | **Restored**, and stricter: stalls of 300 ms also allow no replacement. |
| `b17b58fa` | The store monitor lost both assertions on takeovers from a lease holder, with 8 mutations and 3 required counters. | Those rules are gone by design, so the monitor now asserts their replacement: see [below](#the-monitors-check-of-a-fence). | Each seed, and the required counter `fence_verified` | **Partly replaced.** The assertion on acquisitions has a successor. The one on the end of an attachment has none, so only a client's stale read shows that bug. A declaration of any server also exempts every set that was closed before it. |
| `b17b58fa` | The recovery by one server of eight ran only with `confirmation = "store"`. | A second test has the default. Exactly the volumes whose sets include the restarted server recover by themselves, `status` names exactly the other sets, and all data is back after `declare-lost`. | `one_server_recovers_all_but_the_volumes_of_silent_sets_until_a_declaration` | **Still looser, by design.** The new test is exact, but the default needs an operator where it needed none. Only `confirmation = "store"` passes the original. |
| `b17b58fa` | The same for a replaced owner's refusals | It runs in both modes, with the same assertions. With peers, the owner is paused during the takeover, since its heartbeats would reveal that. | `replaced_owner_refuses_no_request_under_its_lease` | **Restored.** Only the store's confirmation marks the event that it requires, so the pause hides nothing. |
| `b17b58fa` | An operator declared the writers of each format fixture lost. | Only for a bucket that has peer sets. Those of versions 1 to 3 again open without an operator. | The tests of `format/mod.rs` | **Restored** for each fixture that existed then. Later fixtures need the operator, as in the row of the eight servers. |
| `b17b58fa` | The upgrade variant of the partitioned owner's test was deleted. | Restored without `trust_clock`, for versions 3 and 4, with the original partition and with refused connections. The limit of 1.8 s on the request's age applies where the takeover awaits no lease; it was only reachable with `trust_clock` otherwise. | `request_that_starts_while_a_partitioned_owner_serves_is_refused_during_an_upgrade` | **Partly restored.** The refusal is back, in four variants. But the original was about an owner that serves until just before its takeover in a cluster of version 3, and only its age limit ensured that. A real server of version 3 with `trust_clock` still does so, and no test has that case. |
| `b17b58fa` | The other variant got a milder partition. | A second test has the original partition, in which the default now promises no reply at all. | `owner_without_peers_and_store_serves_no_read_and_requests_of_that_time_are_refused` | **Replaced**, as strict. One test keeps the age limit, and the other the partition. |
| `b17b58fa` | A race of a write with the takeover was excluded. | A second test has that race, at 16 offsets. Half of its writes are acknowledged, and no snapshot may lack one. | `snapshot_through_a_replacement_that_races_with_the_takeover_lacks_no_write` | **Replaced**, as strict. The first test still requires the refusal. The second accepts a snapshot only with the write, and requires 8 acknowledged writes in 64 runs. |
| `b17b58fa` | Two limits of 100 ms became 170. | Nothing: at `1360de2b` the default already had 170 ms. The 100 ms were for `trust_clock`, which no longer exists. The commits take 140 and 120 ms. | `unreachable_peer_costs_a_store_commit_and_is_replaced`, `backlog_of_one_class_does_not_delay_the_other` | **As strict** with default settings. |
| `9fd9dd7d` | Four surviving mutations of peer sets were deleted. | Restored, each with a directed test. No safeguard was redundant: see [below](#the-four-mutations). | | **Restored**, with the same edits. No command applies them to those tests, so a test that ceases to detect one goes unnoticed. |
| `38b6dbb7` | The simulated operator declares a destroyed peer set lost. | Nothing. It acts only if more servers are destroyed than a set has peers. A round destroys at most three, so it never acts with the default of three peers. With fewer, that wait is a limit of the fault model. | `plain_volume_waits_for_any_member_of_a_silent_set` | **Looser, and justified.** One member of the replica set always survives, and the operator acts only if every awaited server is destroyed. Half of the seeds have fewer than three peers. |
| `645c8a23` | One failure of a planned fault test became a known issue. | The test is unchanged. Its cause is [a slow move](slow-move-closes-a-connection.md). | `planned_moves_restarts_and_class_changes_lose_no_write` | **As strict.** The cause is fixed, except for connections with over 8 MiB of writes in flight, which have an expected failure. |
| `c6d60507` and four others | Five bugs were documented instead of fixed. | The unfenced owner after a forced deletion and the wait before the first peer set had been fixed. A lagging clone's snapshot is a limit, and the promised case now has a test. A move at the start of an outage and a lost close of a hold have their own entries. | `forced_deletion_of_an_unreadable_manifest_fences_the_owner`, `snapshot_in_a_failover_has_the_write_of_an_original_that_reconnects_before_its_clone` | **Still looser for two of five.** The snapshot beside a lagging clone lacks an acknowledged write, and calling that a limit is no fix. The hold still leaks. Both are expected failures. The other three have regression tests. |
| `b17b58fa` | Two new assumptions: a server that is declared lost has stopped, and no running server is cloned. | The first now has a test of its effect. The second [was narrowed](clone-proved-an-exit.md) earlier. | `paused_set_that_is_declared_lost_serves_no_stale_data` | **Still looser, by design.** Both assumptions remain. An expected failure shows the stale read, and does not prevent it. |
| `23b56e1c` | The test of the RSS had one server, and only the class `store`. | A second test has three servers with 512 MiB, and `replicated` writes of up to 32 MiB through an outage. The highest peak of ten runs was 421 MiB, in the test profile. An outage of 8 s was too short: it ended before the lease, so no commit completed in it. | `large_replicated_writes_in_a_store_outage_stay_below_the_limit` | **Replaced**, with a lower limit than the original's 640 MiB. The peak of 559 MiB was neither reproduced nor explained, and no test has many snapshots. |
| `03fa0c9e` | Fault tests turned off large commits. | They run with the default. Those that need a segment write 6 MiB instead of 2 or 4, or 21 MiB on a `replicated` volume. Only `only_the_start_of_a_burst_has_small_segments`, which counts segments and has no fault, keeps the setting. | `isolation/budgets.rs`, `server_with_a_broken_path_to_one_shard_takes_no_volumes_until_it_returns`, `bulk_batch_is_streamed_in_a_store_outage`, `unreadable_manifest_does_not_make_a_collected_segment_count_as_damage`, and two of the volume's | **Restored** for the fault tests. Two tests without faults follow the new threshold, so a commit of 4 MiB is now uploaded twice by design. The later `failing_reads_of_many_checkpoints_stop_no_other_checkpoint` is a fault test that also turns the default off. |
| `25f562b7` | A test of a lost entry turned off the memory cache. | It runs with and without the cache. Without it, the read must still fail. | `damaged_block_in_a_closed_log_keeps_only_that_log` | **Replaced**, as strict. With the cache it accepts only the right byte or the error. |
| `136af7de`, `e3e5c7e2` | Tests of cold reads turned off the warm-up and peer fetches. | They run with the defaults and the same limits. A restart empties the previous owner's cache instead. | `refused_objects.rs`, `cold_read_does_not_wait_behind_the_cold_reads_of_another_volume` | **Restored.** The limits and the required errors are the same, and the flood must still be slow. |

## Slightly looser checks

| Commit | Change | What was done | Test | Verdict |
|---|---|---|---|---|
| `4a409bed` | A listing during a deletion may return more keys. | The old result followed from a repetition that no longer exists. The test now bounds the deleted keys by the pages that preceded the deletion, and the next listing must be exact. | `deletion_of_listed_keys_costs_few_requests` | **Looser, and justified:** a listing may return a key that existed when its page was read. The result is still a prefix without gaps. |
| `8f265900` | Only the first backend page of a simulated shard's listing has faults. | Nothing: the old model was wrong. Each LIST request of a server still meets the faults once, as on a real shard. The simulator no longer sends continuation tokens, which a test of the S3 client covers. | `listing_through_delete_markers_resumes_after_a_failure` | **Looser, and justified.** No seed has a fault between the continuation tokens of one page. |
| `7d2d4e1b` | A first `replicated` commit may take two round trips. | That wait is only for a volume with several connections. A second test has one connection, and the original limit on its first commit. | `first_commit_of_a_sole_connection_after_a_change_to_replicated_skips_the_store` | **Restored** for one connection. With several, one first commit still has twice the limit, which is the cost of a fix. |
| `7d2d4e1b` | Up to 3 of 8 seeds were skipped. | None is skipped: the limits of the outage apply to all eight. Five must meet the precondition, which the original checked for one. | `commits_end_soon_after_an_outage_of_slow_shards` | **It was looser, and is now restored.** The test expects a failure, so an overloaded seed could supply the symptom, before the check of the precondition. `9accf895` checks that first, and takes the symptom only from the other seeds. |
| `3a6b997d` | A fourth scheduled snapshot is accepted. | The count of three was wrong. The test now also requires the exact list just after a run. | `owned_and_ownerless_volumes_get_scheduled_snapshots_that_expire` | **Replaced**, and stricter. |
| `d1d90379` | A starting server counts as restarted. | Nothing: the model was wrong, since the earlier process and its unflushed writes are gone by then. | `owner_counts_as_restarted_while_its_next_server_starts` | **Looser, and justified.** The exemption starts only with the next process, which the test shows. |
| `61d7496b` | 1,000 seeds instead of 100 for each core, and at least 400 | Nothing. It is more than the old test guaranteed, and fewer above 10 cores. A commit must not pass on one machine and fail on another. | `seeds_pass_and_reach_the_rare_branches` | **As strict** as the old test's guarantee. |
| `4a4d9be8` | An outage was ended after 12 s, since a move never ended. | A second test has that move with an outage that never ends. It passes for each shard and phase, with the limit of 8 s of that file. | `move_at_the_start_of_an_outage_of_the_logs_shard_ends_without_that_shard` | **Restored**, and stricter: the move also has a time limit. |

## The monitor's check of a fence

When a log is closed, the monitor records the stream that each peer has for it. An acquisition of a volume with that log's mark, unless it continues an attachment, then requires
that the owner has no lease, or that a peer has lost its stream, or that an operator has declared a member lost. That needs no client at the old owner.

| Option | Result |
|---|---|
| Require `FenceStatus::Complete` in the stored state | Rejected by reading: the status is stored after the acquisition may start, and it is only the server's own claim. |
| Count the owner's confirmed rounds after the takeover | Rejected: a round occurs only if a client reads, which the read checker covers. |
| **Inspect the members' streams** | Chosen. It costs one accessor of the server. It fails in three directed tests without the acquisition's fence, and in one without the owner's. 200 seeds checked 126 acquisitions. |

The end of an attachment under a later owner is not checked there, since the monitor cannot see the gateway's `FinishReplay`. The mutation `detach-without-fence` and `mark_alone_retains_an_unfenced_log` cover it.

## The four mutations

Each test was seen to fail with its mutation. `--mutations` runs only seeds, so it may still report them as survivors.

| Mutation | Test | Why the seeds missed it |
|---|---|---|
| `plain-reader-uses-peers` | `unfenced_set_confirms_no_plain_reader_of_an_attached_volume` | The gateway's write reaches the paused owner's socket too, and hides the stale block. The first form of this test passed for that reason. |
| `unfenced-log-reclaimed` | `mark_alone_retains_an_unfenced_log` | It needs the new owner's checkpoint. |
| `fenced-owner-replies` | `owner_that_answers_the_fence_sends_no_further_reply` | `ReportClosedLog` has the same effect, but is sent only once. |
| `peers-not-stored` | `volume_waits_for_the_peers_that_confirm_its_replies` | The round pauses the members that the record names. |

## Limits of the fault model

These had no test of their effect.

| Limit | Effect | Test |
|---|---|---|
| A bucket is eventually consistent between regions. | Two owners; a saved write reads as zeros. | `saved_write_survives_on_a_bucket_that_is_eventually_consistent_between_regions` |
| A LIST page omits some keys. | GC deletes a fork's inherited data. | `listings_that_omit_a_fork_delete_none_of_its_data` |
| Both records of the generation are lost. | The original's token works again. This had only been inferred. | `token_is_refused_after_the_loss_of_both_records_of_the_generation` |
| A paused set is declared lost. | A stale read | `paused_set_that_is_declared_lost_serves_no_stale_data` |
| A credential is revoked after the last backup. | It works in a restored cluster. | `credential_that_was_revoked_after_the_last_backup_stays_revoked` |
| A whole peer set is silent. | Its volumes wait for an operator. | `one_server_recovers_all_but_the_volumes_of_silent_sets_until_a_declaration` |

## Later restorations

A model made these after the verdicts above. No other model has read them.

| Check | What was still looser | Now | Shown by |
|---|---|---|---|
| The monitor's check of a fence | It omitted the end of an attachment under a later owner. | That end also needs the fence, unless a gateway has finished a replay on an owner with an inherited mark since the log was closed. The monitor cannot tell that gateway's volume, so this exemption is still too wide. | It reports `detach-without-fence` in `forced_detach_names_the_servers_of_a_silent_set`. 2,000 seeds checked 24 such ends, and none needed the exemption. |
| The same | A declaration of any server exempted every closed set. | The log's own state must also have the complete fence. | The seeds and `fault_cases` pass it. |
| `request_that_starts_while_a_partitioned_owner_serves_is_refused_during_an_upgrade` | No owner served until just before its takeover in version 3. | There the request starts at the last moment of the owner's lease, which is when a server with `trust_clock` stops. The limit of 1.8 s on its age is back for the original partition. The owner is still this release's code. | It passes. |
| The mutations of peer sets | No command applied them to their tests. | `--mutation-tests` does. | [Its results](undetected-mutations.md#the-run-for-format-version-5) |
| The simulator's allowance for a write's wait for older requests | The waits of any server counted, also for a reader. | Only those of the volume's owner, and only for a modification or a request behind one on its connection. The waits of that owner's other volumes still count, since an event has no volume. | The seeds pass it. |

Two stay as they were. The limits of 170 ms were already those of the default. And no test has the RSS of many volumes with thousands of snapshots,
which `docs/limits.md` states as a limit; the peak of 559 MiB is still unexplained.
