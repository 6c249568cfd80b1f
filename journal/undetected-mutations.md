# The mutations did not compile, and many were rarely detected

**Found by** a run of all mutations, by a model.

**How it showed.** `--mutations` failed to build: `append-recreates-replica` lacked a new field. CI checks only that each edit
matches the source. After that fix, 30 of 216 mutations survived 100 seeds. Ten of those were detected within 350. Most
others got a round without a longer search.

## Causes and fixes

| Cause, by reading | Mutations | Fix |
|---|---|---|
| A newer safeguard covers the same fault. | `replica-set-not-copied`, `entries-listed-without-log-state`, `empty-page-ends-listing`, `gateway-applies-abandoned-write` | The round also removes that cover: it loses the set record, the log state, or the fork's index entry and pin copy, or uses two active connections. |
| The order of events is rare. | The others, such as `stopped-clock-trusted` and `lease-counted-from-response` | Rounds in `workload/interleavings`, a restart of a tail's first uploader, and more pauses of a member |

Three mutations of pins also disabled the reading of the forks' manifests. A round that loses both objects of a pin
detected that part alone, so they proved nothing of their own safeguards. They no longer have it; their rounds lose the fork's index entry instead.

Nineteen safeguards had no mutation: `lost-objects.toml`, `wrong-bodies.toml`, three in `shutdown.toml` and one in `write-loss.toml`.
Each is now detected within 53 seeds.

## Safeguards without a mutation

These are among those that only directed tests cover. No seed has their trigger.

- The detection of a restored or cloned bucket: the simulated store has no modification times.
- Upload verification, credentials, upgrades, and a gateway's kernel device and reload.
- The archiving of a request after 256 later ones.
- `declare-lost` of a running member or a shared name, and its late duplicate.
- A forced restore of an owner whose range reads are wrong, and a wrong body for the copy of an unproven entry.

## Safeguards after `be673aa`

No mutation was written for the leases of snapshots, the wait for the store's date, the declaration for a sole restarted replica, the saved reads of a bare name,
or the verified listings of copies and of the index.

## The mutations of format version 4

All 267 mutations of that time compiled, and 38 survived the seeds 0..100. More seeds detected 7 of them. For the others, the rounds and counters of 5,000 passing
seeds were recorded once, and each mutation ran only on seeds that reach its round or its code. That detected 20 more, each within 102 runs.

| Mutation | Why it survived | Change |
|---|---|---|
| `record-repaired-under-lease` | The store monitor takes an old manifest over a damaged one for further damage, so it could not report the repair. | A round corrupts the successor's manifest while the old owner's clock is stopped, and checks the stored epoch. |
| `reply-confirmed-before-release` | An owner without its log's shard moves its volumes before anyone replaces it. | A round also cuts that owner off from its peers. |
| `held-snapshot-is-not-reopened` | The round took the failed gateway for a lost connection, and ended before its assertion. | It resets the links, and always checks the detach. |
| `write-back-session-opens-with-disabled-cache` | The next manifest update hides it. A first round checked the token, which a takeover changes in any case. | A round fails that update, and checks that a snapshot that was requested before the crash has the write, or fails. |
| `seal-ignores-grant`, `one-grant-suffices`, `restarted-member-ignores-earlier-grant` | No takeover waits for a grant in version 4, and the simulator runs no other. | None, so they survive. They stay, since an upgrade from version 3 needs those rules. `seal_awaits_or_reports_the_last_grant` tests the member's side, and `lease_of_the_owner_ends_with_the_first_grant` the owner's. |

Four others still survive. The reasons are by reading.

| Mutation | Probable reason |
|---|---|
| `incoming-read-confirmed-by-peers` | It needs one of seven cases of a rare round, the pause of a whole peer set, and a further server. |
| `owner-seal-keeps-lease` | A read now needs a heartbeat round, which a seal may stop without the fence of the lease. |
| `resume-ignores-sent-detach` | The resumed gateway must connect before the killed one's detach arrives. |
| `stalled-task-keeps-its-slot` | Few seeds hang as many volumes as there are slots. |

## A partial run for format version 5

The machine's spare time sufficed for 136 of the 288 mutations at `595381dc`, each with the seeds 0..120. A seed detected 124. These survived that short range, and have had no longer search:

`acknowledged-end-ignored`, `backup-builds-on-recovered-backup`, `body-length-not-compared-with-listing`, `close-of-connection-ignored`, `damaged-spill-ignored`, `detach-without-fence`,
`gap-of-rebuilt-log-not-sealed`, `handover-after-other-attachment`, `handover-before-replay`, `incoming-read-confirmed-by-peers`, `inherited-mark-replaced` and `log-entry-drops-write-hash`.

The same build ran the seeds 1000000..1006000. One [failed](revoked-log-without-a-member-entry.md).

## The run for format version 5

The mutations again did not compile: two replacements used names that a change of `closing/replicated.rs` had removed. CI still does not compile them.
33 were added, for the rules of handovers, the order of writes across moves, stalled batches, a failed log shard and restored entries.

A loaded machine ran under three seeds a second, so the search took seed 0 for all mutations, then seed 1 for the survivors, and so on.

| Seeds | Detected, of 324 |
|---|---|
| About 6 | 120 |
| About 18 | 192 |
| About 34 | 219 |
| Up to 400, only for those without a directed test | 229 |

Each detecting seed passes without its mutation. The new mutations had at most 6 seeds, and none detected one.
Running a survivor against the existing tests of its subject was far cheaper: about 80 had a test that fails, which their entries now name.
Twelve tests are new, and each was seen to fail with its mutation. Three of them are for the only old mutations that survived 400 seeds:
`set-used-before-confirmation`, `new-set-skips-unstored-records` and `release-inferred-from-lease`.

All 95 named tests were run with their mutations at `b69020c6`, by a script. `--mutation-tests` itself ran the first 40, and was then stopped.

| Wrong guess or failure | Cause |
|---|---|
| `handover-before-replay` removed only the check under the manifest lock. | The wait before it also suffices, so the mutation now removes both. |
| Two tests of a replaced owner passed with their mutations. | The owner learned of its takeover by another path. They now also cut it off from its log's state. |
| A backlog of 40,000 reads did not expose `detach-followed-with-unread-write`. | Not found. Its test is a unit test of the gate, which does not show the effect on a volume. |
| A search over stops of a clock in a slow move seemed to find a stale block without any mutation. | The write was not flushed, and the stop of 2.5 s probably caused a failover. With a flush the result disappeared. |

Four mutations have no test. For the three about a stopped clock in a move, that search tried about 900 combinations of servers, times and delays each; other checks seem to cover them, or the window is one round trip.
`write-age-omits-routing` had a test until the handover's call got clock samples, which probably make that safeguard redundant.
