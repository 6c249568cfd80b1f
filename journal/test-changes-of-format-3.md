# Existing tests that the corrections of format version 3 changed

Each was read by a model that had not written the change. Edits that only follow a signature, or the source text of a
mutation, are omitted.

| Test | Change | Verdict |
|---|---|---|
| `late_duplicates_have_no_effect`, `temporary.rs`, `images.rs`, `client_certificate_cannot_serve` | They accepted the bugs. | Stricter |
| The simulator's faults | Wrong bodies, false 412s, lost pins, replica read errors, two damaged log states, a full state directory, stopped clocks | Stricter |
| `uncommitted_record_never_replaces_a_write_that_found_no_memory` | It required the failed resume that the fix removes. | As strict |
| `peers_stop_their_grants_if_both_states_of_the_owner_are_damaged` | It also deletes the new set record. | Same path and assertions |
| `store_slower_than_the_request_timeout_makes_progress` | 40 s for a PUT and the GET after its 412; still 20 s for a PUT | Justified |
| `refuses_every_other_layout` | It renames both shards. Renaming one has its own test. | Justified |
| Two snapshot counts in `settings.rs` | One more snapshot for 4 s, since they required an early expiry | Justified, slightly looser |
| The simulator's `check` filter | In runs with wrong bodies, an unverified object may be reported. | Justified |
| `life_cycle/check.rs` | It skips a pin's second copy. | Weaker, accepted |
| The rolling upgrade | It runs from both releases. | Sound |
| Four latency limits in `connections.rs`, `isolation.rs` and `replicated_commits.rs` | Unchanged with a trusted clock; one confirmation more by default | Accepted. The old limits were right, and measure the cost of the confirmation. |
| The cluster tests' `Load` | Its eight reads are concurrent. | Same data checks; it no longer shows serial read latency. |
| Two compaction tests, and half of the seeds | They trust the clock. | Accepted. The lease's mutations need a new run. |
| `shutdown_outlasts_a_store_outage`, `rebuilt_log_without_a_monitor_*` | Their steps are reordered. | Same assertions |
| `usage_report_lists_*` | It no longer awaits each write. | Slightly weaker; the rate is still asserted. |
| The simulator's `capture.rs` | It permits a refusal after the recent end of an attachment, which the fix for a forced detach requires. | Weaker than needed. It should permit only a request that starts before the reply to that attach or detach, or follows the owner's replacement. |
| `connections_and_unflushed_writes_survive_changes_of_the_class` | It required a repeated request to return the latest class. | As strict |
| `joining_server_enables_no_expiry_*` | One more snapshot for 4 s, as in `settings.rs` | Justified, slightly looser |
| The simulator's `second_cluster.rs` | Its timeout cancels the attach. | The old workload was wrong; no assertion changes. |
