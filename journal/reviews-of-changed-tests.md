# Reviews of the tests that changed after `1bc0a28`

Each was read by a model that had not written it. None of the reviews ran the tests.

| Change | Verdict |
|---|---|
| The restored latency limit, stall limit and release check; the two log tests without manual help; the whole replica sets | As strict as their first forms. |
| The simulator's false 412, its release of held PUTs, and the monitor's exemptions | Stricter. `takeover_seals_the_set_that_a_first_version_omits` now needs `volume recover`, which is a loss of availability. |
| Damage tests delete an entry's copy too; `commits_end_soon_after_an_outage_of_slow_shards` has 16% more bandwidth | Required by the copies. The assertions are the same. |
| Expected failures that became regression tests | As strict or stricter. The rewrite of 5,100 snapshots is no longer run on a server. |
| The latency limit allows a gateway's wait for a close | The old check was wrong. The wait of any gateway counts. |
| The excuse for a backlog beside another writer | It stays while that bug is open. |
| The simulator awaits the repair of a log state after a restore, and of replica sets before a round | No assertion changed. |

## Justified, but wider than their reasons

These are still to be narrowed.

- `has_unordered_write` excuses a gateway's disconnect although the two writes were never in flight together.
- The fault test's excuse for a connection that overlaps an attach applies to writers too, instead of only to readers.
- The simulator permits a refused snapshot after a stop of any server's clock, and after any change of the owner since the last loss. It should permit
  only the time that no owner has measured. Without the second excuse, 9 of 6,000 seeds failed; two were diagnosed, and had such a gap.
- The simulator's pause of 500 ms between interleavings is needed only with write buffers below 1 MiB.

## A closed log before a snapshot

Seed 658 at `370fd51` reported a snapshot without an acknowledged, unflushed write. The owner's log had been closed 0.2 s before the call, so that
write was already lost. The check inferred an earlier failure only from a takeover within half a lease, and the successor was paused for longer.
It now also counts a log that is closed, with no lease left, when the call begins.
