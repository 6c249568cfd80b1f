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
