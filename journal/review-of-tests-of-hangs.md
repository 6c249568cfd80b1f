# Review of the tests that changed with the fixes of hangs and stalls

A model that wrote none of them read each change to an existing test, fixture, simulator check, required counter, mutation or model from `a024a49d` to `b19e71c7`, each new `#[ignore]` and `should_panic`,
and each changed promise of the manual. It ran no test. The restorations of earlier tests have [their own verdicts](restored-fault-tests.md).

| Test, check or promise | Change | As strict as before? |
|---|---|---|
| `volumes_leave_a_slow_shard_and_its_servers_return_on_others` | The expected failure became a passing test, and its known issue was deleted. | **It was looser, and is now stricter.** Nothing had been fixed: its only seed had shifted. Since [the fix](burst-of-the-pacer.md), eight seeds must meet the same limits, under a longer hang timeout. |
| Simulator: `write_on_both_hosts` | A write and `DISC` start the handover. | **It was looser, and is replaced:** no seed had an ordinary write beside a source that keeps writing. Now half of these rounds have it, and check the source's data after a refusal. The others force the handover. No required counter shows that a seed reaches the refusal, and its rule has no mutation. |
| Seed 257, `connections_survive_a_move_at_the_start_of_an_outage`, `snapshot_succeeds_after_a_failover_that_follows_the_move_of_a_bare_name`, `request_is_resent_after_the_driver_closes_the_socket_with_no_resume`, `stalled_large_requests_leave_memory_for_another_large_request` | Regression tests with the same inputs | Stricter. The last two bugs are partly open, and have new expected failures. |
| `handover_through_an_old_forwarder_succeeds_after_a_refusal` | Became `old_forwarder_does_not_fail_the_handover_after_a_refusal` | Stricter: it requires the exact refusal, and the later handover. |
| `late_copy_of_a_refused_call_does_not_displace_the_source` | A call without a trigger gets `Unavailable`. | Yes. The source must still keep the volume. |
| `migrations_are_cancelled_and_completed_on_a_server_of_format_4` | The paused server is killed, and the source continues. A second test has the race. | Stricter |
| The tests of `WriteOrder`, the sandboxes' and reloads' test functions, `handover-without-write` | New fields and parameters | Yes |
| `models/handover.pml` | One more variant that must fail | Stricter. The default's guard is the same. |
| The package's tests, the check of the fuzz targets | A shutdown in an outage, a refused removal, `--locked` | Stricter |
| The store monitor, required counters and mutations | One assertion, one counter and four mutations more | Stricter |
| `rebuilt_log_is_sealed_after_the_loss_of_its_last_entry_and_its_copy`, `large_commits_do_not_congest_a_slow_link` | Regression tests with the same bodies. The first is renamed, and its limit now also needs a wrong clock of the store. | Stricter |
| The other tests of `replaced_owner.rs`, and `gap-of-rebuilt-log-not-sealed` | The tests also require the seal. The mutation also removes the new check of the date. | Yes. That check would otherwise hide a missing seal. |
| The store monitor's seals, `lose_state_of_paused_owner` | Two more assertions and a narrower exemption; half of the idle logs also lose their last entry. | Stricter. No required counter shows that a seed reaches the new case. |
| `models/entry-copies.pml`, `models/secondary-entries.pml` | A writer's PUT also succeeds on its own bytes. The replay may report one more kind of entry as lost. | Stricter for acknowledged entries. **Looser, and justified,** for an unacknowledged one whose only object is lost: that error is [the cost of the fix](restored-entry-at-the-seal.md). |
| `only_a_recent_delay_of_all_requests_is_a_queue` | 88 delayed requests of 100 count as a queue, instead of 95. | Yes. The count is still exact; the later detection is the fix. |
| The log's fixtures, the simulator's settings, two mutations | `secondary_shard` is gone, and was always on. The mutations follow the source. | Yes |
| `snapshot_of_a_replicated_volume_needs_no_shard_of_its_owners_log` | A regression test with the same limit, a backlog, and a check of the content | Stricter |
| `models/release-without-lease.pml` | Replicas, a checkpoint, and two more variants that must fail | Stricter |
| `outage_of_one_shard_stops_no_checkpoint_on_another`, `collection_closes_a_rebuilt_log_without_a_member_entry` | Their bodies are shared functions. | Yes |
| `first_write_before_disc_does_not_replace_a_later_write_of_the_source` | After a partition, it reads through the source. | Yes. It requires the same data, and one exact holder in each case. |
| `short_stalls_do_not_hide_the_longer_ones_that_follow` | A new expected failure | **It accepted a regression** of [the new activation](secondary-shard.md). That is now fixed, and the same body is a regression test. The measurement that showed it has not been repeated. |
| New expected failures and one new `#[ignore]` | Recorded bugs and limits that had no test, and new finds; a run of two hours | Yes. None was a passing test. |
| `promises.md`, Integrity | A lost "cache" became lost "cached data". | **Weaker, to match the product.** The cache directory also witnesses a restore of the bucket. |
| `promises.md`, limits of the fault model | A limit can also be a bug of the kernel, or a fact that no server has. | **Weaker, to match the product.** The table already had such rows. A killed gateway, a reboot without `--host-id`, a lost host's hold and an absent clone join them, and are not fixed. |
| `architecture.md`, `operations.md` | A takeover can wait for a peer. An uploaded tail has one copy. | **Weaker, to match the product.** The earlier statements were false. |
| `mounting.md`, a killed gateway | Only new requests fail at the stall timeout. | **Weaker.** It was false for a resumable gateway. For the others it is [the cost of a fix](volatile-device-resent-no-request.md). |
| `live-migration.md` | The tolerance of 1 s has fewer cases, and a backlog can refuse a handover. | Stricter for data |
| `object-store.md`, the secondary shard | Only consecutive late entries activate it, and no option turns it off. | No promise changed, and its tests have the same limits. |
| `promises.md`, the fault model | The store is consistent in every region, and one member of a peer set answers. Ten more limits have rows. | **Weaker, to match the product.** Each has a test of its effect, and none is a fix. |
| `object-store.md`, a shard that is down | A backup needs it, and a drain may not complete. | **Weaker, to match the product.** The page had omitted both. |
| `live-migration.md`, refusals and names | A source that does not reconnect within 30 s can refuse a handover. An activation of version 5 can change an export name. | **Weaker** for availability. No write is lost. |
