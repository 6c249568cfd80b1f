# Review of the tests that changed with the first fixes of format version 5

A model that wrote none of them read each removed or changed line of a test, fixture and simulator check from `a43bc3ed` to `bd374b6c`, and the commit `a024a49d`.
Of the tests that were added in that range, it read only the later changes of `backups/schedule.rs`.

| Test or check | Change | As strict as before? |
|---|---|---|
| `migrations_are_cancelled_and_completed_on_a_server_of_format_4` | After the cancellation it continued on another volume. | **Looser; replaced.** The old test was wrong, since the paused server may grant the request in its socket. But nothing checked the first volume any longer, not even that the dropped write was absent. Now the server is killed with that request, so the source must keep the volume, write, and hand it over. `request_of_a_cancelled_migration_changes_no_data_on_a_server_of_format_4` has the race, and checks the data and both exit codes. |
| `late_duplicate_of_an_applied_or_a_refused_request_changes_nothing` | The location rejects requests instead of being down. | Yes for a refusal, which an outage no longer is. **It dropped the outage; restored** as `late_duplicate_of_a_request_that_met_an_outage_changes_nothing`. |
| The fault test's `family.rs`, `load/mod.rs` and `promises.rs` | The phases are an option. | Yes. The earlier runs keep their two phases and their counters; one run and one upgrade are new. |
| `format/bucket.rs`, `backups/fixture.rs`, `harness.rs`, the agent's and the gateway's test functions, `recipes.rs` | Functions are extracted or made public. | Yes. No fixture or assertion changed. |
| Four expected failures, and seed 595 | Regression tests with the same or more assertions | Stricter |
| `activation_makes_idle_manifests_unreadable_for_old_servers` | Merged into the test without a delay, for each version and a deleted volume | Stricter |
| `commits_and_leases_recover_on_shards_that_an_outage_has_saturated` | The median has a limit again. | Stricter |
| `night_costs_at_most_four_requests_for_an_unchanged_volume` | Five requests; an exact count of snapshots | **Looser, and justified:** that PUT is [the cost of a fix](lost-manifest-hid-scheduled-snapshots.md). |
| `container_keeps_its_sector_size_and_its_import_needs_the_option_once` | A LUKS2 header for 4,096 bytes instead of LUKS1 | Yes. LUKS1 is now refused once, which another test requires. |
| `trimming_keeps_needed_and_retained_entries`, `list_log_entries`, the simulator's leaked objects | An idle log keeps its last entry. | Yes. The fixture and the monitor exempt only a last entry without batches. |
| `wait_for_deletion_of_staged_uploads` | Waits only for the uploads of logs | Looser, and justified: its tests are about logs. `record_is_staged_only_without_any_checksum_and_only_during_its_upload` covers other records. |
| The catalog's unit test | Another run number | Yes |
| Simulator: the latency limit | Adds a measured wait for older requests, and the queue before a tiny write buffer | **Looser, and [justified](latency-limit-of-the-simulator.md).** The second term is zero with the default buffer. The first is wider than its reason: the wait of any volume counts, also for a read, up to 1.2 s. |
| Simulator: backups | A recovered backup of a seed with prunes may be damaged. | Looser only under the new fault of a corrupt catalog, as the manual says. The final backup must still be complete. |
| Simulator: a resume during a detach | It must report `Detached`. | Stricter |
| Simulator: held snapshots, commits in an outage | The detach is always checked; both commit modes must continue; a set whose owner has just moved is skipped. | Stricter |
| Simulator: rounds | Four more rare rounds, one more final round, and one more case in two rounds | Same checks. Earlier cases are up to a quarter less frequent, and no required counter was removed. |
| Mutation `handover-without-write` | Follows the source | Yes |
