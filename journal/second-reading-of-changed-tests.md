# Second reading of the fixes after 0.1.0

A model that wrote none of the changes read the diff from 0.1.0. All findings are from reading.

## Defects between the fixes

- The loss guard's clock started after a call's wait for memory, so a queued snapshot could again succeed without a write.
- NBD handshakes decoded manifests outside that memory budget.
- A joining server with default settings could turn on a disabled schedule, and with it expiry.
- `volume recover` relied on a field that a server of 0.1.0 drops.
- `volume export` used a name without a token, which leaves a record and can be refused.

## Existing tests that changed

| Change | Verdict |
|---|---|
| The fault test's refusals, the replay control, the checker's intact cache, a socket's default name | Stricter. |
| Clients send DISC, use a token, or reset a refused name | Required by the new refusal; the data checks are unchanged. |
| Snapshot identifiers, segment sequences, the prefix of log listings, the index's end key | They follow the format; as strict. |
| A partial last block needs no `--sector-size` | The intended default; the block is still verified. |
| A collection's failed read is reported or repeated | As strict: exactly one of the two must happen. |
| The simulator's `check` ignores rejected reads | Only during faults; the final `check` accepts no problem. |
| The simulator accepts refused snapshots | `LimitExceeded` is accepted in any seed with a small limit, without counting the snapshots. |
| The store's invariants exempt `Discarded` manifests and rebuilt logs | Weaker as first written: the exemptions did not require damage. |

## Changes from 3a32043 to b3964be

Another model, which wrote none of them, read these.

| Change | Verdict |
|---|---|
| `LimitExceeded` requires a stored manifest at the limit | Stricter; it closes the gap above. |
| The exemptions for `Discarded` manifests and rebuilt logs require a damaged key | Stricter; it closes the gap above. A key stays exempt after its repair. |
| An idle release is required also with small compaction tasks | Stricter. |
| A snapshot may be refused after half of the shortest actual lease, or as a retry after an attachment's end | Allows more refusals, which mirror the server's two new rules. |
| An unattached owner's longer lease extends the time in which a takeover excuses a missing write | Weaker, but justified: that owner had missed a renewal before the call. |
| A reused name may be refused as "does not exist" | Justified: only that message, and only once the volume's deletion has begun. |
| The rollback ends a leftover attachment before it writes | Justified by a killed gateway's delayed request, though it does not verify that origin. A refused write still fails. |
| The test of a collection's failed reads postpones the background scan | As strict: the assertions are unchanged, and the collection receives the failure. |
| Index entries are counted without the end keys | As strict; they follow the format. |
| The partition test waits one network latency after the route opens | Justified by the retransmission; the assertions are unchanged. |
| The `dev` test awaits the failover and passes `--expected-token` | Justified, as a snapshot during a failover may be refused. It no longer covers that case; the cluster tests do. |

## The idle release check, from b3964be to 8fb89bf

A model that did not write it read this change, and ran the check at 0d7c0b9 with its exemption turned into a failure.

| Change | Verdict |
|---|---|
| With small compaction tasks, a new root between 50 s and 100 s replaces an idle release | Justified: a volume is not idle during a compaction, so the check demanded more than the server promises. It is weaker than at b3964be and stricter than at 3a32043; with the default task size it is unchanged. |

With small tasks, an endless compaction now passes, as does a missing release after one that ends later than 50 s, and any
new root counts, whatever wrote it. None of seeds 0 to 299 (74 releases) used the exemption. Neither did 2012139 and 2020153, so
these two no longer reproduce the case.

## Replication, isolation and gateway resume, from 58e5bf7 to 00fdafd

A model that wrote none of these changes read them, and ran nothing. No timeout or limit of a test, and no existing mutation, changed.

| Change | Verdict |
|---|---|
| Requests and configurations have new fields, set to the former behaviour | As strict. |
| A read-only credential is refused for lack of `attach` access, not `write` | As strict; it follows the new grant. |
| The monitoring test skips the names `snapdisk_gateway_*` | As strict: the test of `host metrics` compares them with the manual and the alerts. |
| A new epoch requires both logs of the previous owner to be closed | Stricter. |
| Entries of a tail that the closed log does not name may be deleted | As strict: ordinary entries and the selected tail keep the former rule. |
| The fixture of version 2 is regenerated, with a tail | Stricter; the released fixture of version 1 is unchanged. |
| The bucket rollback also restores the replica disks | Unchanged without replicas. A rollback of the bucket alone, with open replica sets, is not simulated there. |
| Half of the seeds have replicated volumes, and half of the gateways that may have a fault but draw none are restarted | The data checks are unchanged. A range of seeds has fewer scenarios with only `store` volumes, and earlier seeds no longer reproduce their cases. |

## Changes from `d1e017c` to `dfa6dd0`

| Change | Verdict |
|---|---|
| The store monitor allows `Sealing` under a lease if the state records a remainder | Weaker by itself, since any remainder passes. The new check of each manifest against the actual leases restores the guarantee. |
| A seal of a complete replica may report its grant instead of awaiting it | As strict: the test sleeps for the reported time, and keeps its assertion. |
| `rebuilt_log_without_a_monitor_is_closed_after_the_request_times_out` pauses the owner before the damage | As strict; an exit would now give the log a monitor. |
| `missing_state_of_a_replicated_log_is_reported_as_data_loss` expects the tail's write | Stricter. |
| A test waits 0.2 s instead of 0.1 s for its replica set | Set-up only; a set now takes two CASes. |
| The resume tests have more faults, and QEMU reads all ranges at the end | Stricter. |

## Changes from `dfa6dd0` to `cc54fb7`, and three earlier ones

A model that wrote none of them read these.

| Change | Verdict |
|---|---|
| `restarted_gateway_never_resumes_a_mounted_device` deletes the saved state first, and is renamed | As strict for a gateway without state. With state, `--force` now resumes by design, which `forced_attach_resumes_unless_its_attachment_has_ended` tests on a socket. |
| `rewrite_of_snapshots_reads_large_batches` kept its caches, which a rewrite now reads | Weaker. Restored: it has no caches, and passes with the same limit. |
| `connect_volume` waits 0.2 s for its set | Justified by the second CAS. It still asserts a bound, and no commit's limit changed. |
| `recovery_waits_while_no_member_is_reachable` loses the state instead of corrupting it | Dropped a case. Restored: it tests both. |
| The resume tests stop the owner instead of moving the volume | Dropped a case of runs with more than the default rounds. Restored: they do both. |
| `tail_survives_the_loss_of_the_closed_state_that_selected_it` runs `volume recover` instead of waiting 40 s | Weaker for availability, since it no longer requires recovery without a command. The command must be refused and the write must survive, so it is as strict for data. |
| `peers_stop_their_grants_if_both_states_of_the_owner_are_damaged` hides the owner later | Set-up only; the assertions are unchanged. |
| Streams also break while the owner holds its lease | Stricter. |
| The package test times commits of 64 KiB instead of direct writes of 256 KiB | It asserts no duration, and a request is now always in flight. |
| The fault test accepted any problem of a collection during faults (unchanged) | Too weak. A missing or damaged object now fails it. |

A reading of most of that range's changes to the log, the volume, the block map and the gateway's link found no lost write and no
stale read. `SendPermission` is sound: its drop waits for a running `fill_batch`, and precedes the next link's reset of the cursor.

## Changes from `cc54fb7` to `b6486e6`

A model that wrote none of them read these. No mutation, Spin model or CI setting changed.

| Change | Verdict |
|---|---|
| The fleet tests fail no whole replica set (`exclude_whole_replica_sets`) | **Weaker:** it followed a failure, and removed that case. It has since been removed again. |
| `volumes_recover_when_neighbours_in_the_ring_fail_together` and the throttling test | New. The first has 40 servers, and passed while the ignored test of 150 failed. |
| The cost of an idle server also counts peer calls, in both classes | Stricter; the limits of 15 requests a second and 3 s are unchanged. |
| Replica load must be exactly 2 after 5 s, not 1 to 3 after 183 s | Stricter. |
| The tests of the ranking use `Rank` | They follow the new policy. They pass `Successor` and `Avoided` directly, so only cluster tests check when a server gets those. |
| The resume tests have four faults | Stricter in long runs; the default rounds have the same faults. |
| `recovery_waits_while_no_member_is_reachable` has both kinds of damage; `rewrite_of_snapshots_reads_large_batches` has no caches | Stricter. |
| The fault test fails if `gc` reports damage | Stricter. It matches the texts of `ObjectError`, which still agree. |
| The simulator's races roll back two disks, and seal the owner first | Dropped a case: `declare-lost` of a running owner followed only a failed revocation, not a successful one. Restored: it follows both. |
| The client's partition round uses shared functions; the latency check also runs in interleavings | As strict; stricter. |
| A replica test lists the active logs instead of counting them; the pacer's tests pass a factor of 1 | As strict. |
