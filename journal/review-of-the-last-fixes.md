# Review of the last fixes of format version 5

A model that wrote none of them read each change to code, tests, checks, models and existing mutations from `2b5fd7fe` to `1239f6aa`. It ran only its own tests. It had written the
[22 expected failures](check-of-the-manual.md) of `9657af52`, which no other has reviewed. It did not read the new mutations.

## Changed tests and checks

| Test or check | Change | As strict as before? |
|---|---|---|
| `only_the_slow_servers_of_a_fleet_with_shifting_noise_lose_their_volumes` | `bc7a05d4` made it an expected failure for exactly 26 moves. | **It was looser, and is restored** byte for byte, after a change of the product. |
| `reads_that_use_all_tags_and_complete_do_not_prevent_the_handover` | It passed, and `616bb3a5` made it an expected failure. | **Looser, and justified:** the rule that passed it lost a saved write. The same body passes with debugfs, and that loss now has two regression tests. Without debugfs, the needless refusal remains a regression against `a43bc3ed`. |
| `source_that_is_continued_at_once_keeps_its_write_across_a_move`, `first_write_of_a_rejected_incoming_gateway_fails`, `write_before_disc_and_a_half_close_is_applied_after_a_move` | Expected failures became regression tests, with the same delays. | Stricter. The first reads the block back only through a running source. |
| `send_takeover`, `waiting_write_does_not_replace_the_write_of_a_source_that_is_continued_at_once` | The first answers a request for a clock sample. The second is inlined. | Yes |
| `resume_is_refused_after_a_change_of_the_volume` | Each case also has a running gateway. | Stricter |
| `restore_into_a_tenant_that_has_reused_the_name_is_refused` | `--merge-tenant` replaces the reinstatement, and one more case has no revocation. | Stricter |
| `replicated_volumes_recover_if_a_partition_follows_the_restart_of_their_sets` | An expected failure tries 16 seeds instead of 4. | Stricter for a fix, which must pass all 16. |
| `reads_end_soon_after_an_outage_of_saturated_shards` | A new expected failure | It replaces a row without a test, and no passing test. The commit of over 40 s left that row after a fix and 41 seeds, against an earlier rate of about one in 50. |
| `source_that_is_continued_at_once_keeps_its_write_in_a_long_partition`, `..._beside_a_paused_gateway` | New expected failures | Yes. Neither was a passing test. Both lose a write, and are known issues. |
| The cluster tests' `call`, the fleet's `LatencyMaxima`, the scheduler's `FaultConfig` | No `Send` bound; reads are recorded too; a shared function | Yes |
| The store monitor's fences, and the simulator's latency limit | The end of an attachment is checked, and a declaration counts only with a complete fence. Only a writer gets the allowance for its own owner's waits. | Stricter. The replay of any gateway still exempts the end of every attachment under that mark. |
| `models/handover.pml` | Three more variants that must fail | Stricter |
| Three mutations; `--mutations` | They follow the source. A mutation with a directed test gets 100 seeds, and may survive them. | **Looser** for that command alone. `--mutation-tests` requires that its test fails, so a full check needs both. |

## Code

It found no way to lose a write beyond the known issues.

| Change | Finding |
|---|---|
| The sample of an incoming device | An unreadable `inflight` counted as a device without writes. `91fc0643` fixed that. |
| A running gateway reverses its expiry. | Until `aa239e36`, `detach --force` did not prevent that. A CLI of format version 4 still does not, which the changelog says. |
| The clock sample of a handover; a connection's open time across a move | Each transit delay errs towards a refusal. |
| A restore identifies tenants. | In another cluster, a different customer of the same name is accepted unless a revocation shows the reuse. That is now a known issue, without a test. |
| The tests of the thread limit | They failed for an ordinary user, whom `scripts/test` maps to root in a namespace without user 65534. The reviewing model changed that condition. |

## An independent checker's changed rules

A black-box checker, written by another model, changed five rules after they had reported violations. Only its final version and that of an earlier test were available.

| Report | Change | Whose error? |
|---|---|---|
| A gateway closed a connection after its pause. | That is permitted within 3 s of a pause of over 1.5 s, if another connection has written. | The checker's: the manual states that rule. The exemption is wider, since it compares no ranges. |
| A handover was refused. | The source's clients stop writing before the destination's first write. | The checker's: a source that keeps writing keeps the volume. That race is no longer checked there. |
| A tenant's repeated request for another tenant's volume got `failed_precondition`. | Both codes are accepted. | **The product's.** `e46b2449` fixed it, so the exemption would now hide a regression. |
| A scheduled snapshot expired with too few newer ones. | Newer snapshots are counted by their order in the list. One that is dated before its predecessor is only counted. | The age and the count are still required. **Misdated snapshots were the product's error**, which `d781da99` fixed, so they should be violations again. |
| Status 401 at a start | The final version has no exemption for that status. | Not determined. In three starts, a server answered a valid token only with 200, as it did a credential that was older than its tenant. |
