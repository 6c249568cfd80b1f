# The loss of a crashed server's last log entry was silent

**Found by** a reading of the manual's caveats, and reproduced for both classes by an independent test, by a model. A saved write
vanished, and `check` passed.

**Cause.** A takeover seals the first missing entry, unless the log state or a later entry proves that it has existed. Members trimmed
their records as soon as the entry was stored, and a busy replicated log replaced its state only every 2 s.

**First fix, for replica sets.** A member keeps the records of an entry until that proof is stored, so the tail replaces a lost one. Only a member that lags
behind the store still skips them. The state is again replaced every 0.5 s. That made a change of the set wait for a periodic CAS, and a
test's stall rose above its limit of 150 ms, so the change now takes the lock first.

**Test.** `commit_survives_the_loss_of_an_entry_that_nothing_proves`.

**Cost.** 1.5 more PUTs a second for a busy replicated log. Replicas and tails hold one more entry's records.

## The replicas trimmed an entry that only its successor proved

An independent test, by a model, killed all three servers and deleted the last two entries. A FUA write vanished in 1 of 11 rounds:
the last entry had proved its predecessor, so the members had trimmed that one. Now only the log state is such a proof, since its own
loss is always noticed. Members hold up to 0.5 s more of records. The test is `replicas_keep_a_commit_until_the_log_state_proves_its_entry`.

## Commits through the store

Such a commit wrote one object. "The entry was acknowledged and lost" and "its PUT never arrived" then leave the same bucket, and the
second must open without a command. That also affected a replicated log without a set, or with a member that skipped stored records.

| Option | Result, by reasoning |
|---|---|
| A concurrent marker without data | It does not work: after an ordinary crash, a marker without its entry would count as a loss. So with one round trip, each object must suffice alone. |
| Acknowledge once the next entry is stored, which may be empty | Two round trips for each flush, and the loss of two objects is still silent |
| Acknowledge once the log state proves the entry | No loss is silent, but a flush takes two to three round trips, since one CAS runs at a time. |
| The next entry repeats the previous one | No further PUT under load, but 23 ms more for each flush, and the last two entries hold both copies. |
| Copy only the entries that a set has not acknowledged | Four PUTs a second fewer, but a lagging member could skip no record until the next log state, which a store outage withholds. |
| **A concurrent copy of each entry** | One round trip, and twice the PUTs and bytes of the log |

**Fix.** Each entry is also sent to `copies/KEY`, and is stored once both PUTs are confirmed. A takeover seals both keys at once. If the
copy's key has an entry, it replaces the other seal with it and goes on, so the usual takeover has no further round trip.
`models/entry-copies.pml` shows that merely reading the copy is not enough: the entry can be acknowledged and lost between that read and the seal.

The prefix keeps the copies out of the listings of a takeover, whose pages would double.

**Tests.** `saved_writes_survive_damage_to_entries_that_nothing_proves`, `damaged_copy_has_no_effect_and_all_copies_are_collected`, and the
mutations `entry-has-no-copy`, `copy-not-awaited` and `copy-ignored-by-seal`. The tests that need an unreadable entry delete its copy too.

**Cost.** Twice the PUTs, uploads and storage of log entries ([measurements](benchmarks-of-earlier-releases.md#entry-copies)), and a flush waits for the slower
of two PUTs. One more LIST for each cleanup and each sweep, and a second seal of 16 bytes for each closed log. It needs format version 3.

**Rebuilt logs.** An independent test, by a model, deleted a log's state and one entry, and `volume recover` kept 5 of 20 saved writes
although the copy was intact. The close of a rebuilt log now restores each missing or unreadable entry, at the cost of two LISTs and a GET
for each entry. The test is `recovery_after_the_loss_of_the_log_state_uses_the_copies`.

The same test found that [reads ignored the copy](reads-ignored-the-entry-copy.md).

**Timing.** `b6486e6` and `a779133` alternately, three runs each on an idle machine, so with all fixes between them:

| `reference` | Commit p99 ms before; after | PUTs/s before; after |
|---|---|---|
| Through gateways | 76.1 to 76.4; 76.8 to 77.3 | 49; 92 |
| Plain clients | 75.7 to 76.0; 146.8 to 147.5, of which about 70 are the confirmation of writes | 49; 92 |
| `replicated`, three servers | 2.8 to 3.5; 2.8 to 3.1 | 30; 48 |

A `replicated` server's CPU use rose from between 0.60 and 0.65 cores to 1.0. That is not attributed to one fix.

## The loss of both objects: open

That is silent before the next log state, unless a later entry or the replicas have the proof.
`loss_of_the_last_log_entry_and_its_copy_is_reported` is expected to fail.

| | First history | Second history |
|---|---|---|
| 1 | The owner sends an entry and its copy. Neither arrives. | Both arrive, and the flush is acknowledged. |
| 2 | The owner crashes, and loses its disk. | The same. The store loses both objects. |
| Right answer to a read | The older data, without a command. | An error. |

The bucket and a plain client's requests are equal, so no rule of the takeover separates them. That holds for any number of objects that a commit only creates.
A fix must make each commit overwrite an object whose absence is noticed.

**Attempt.** A prototype for the class `store` started a renewal as soon as an entry was uploaded, and acknowledged the entry once that log state proved it.
The test's write was then no longer acknowledged. But 11 cluster tests exceeded their limits: seven for a commit's or a write's latency beside checkpoints or other
load, two for a move's stall of 0.5 s, and two for a failover's of 3 s. So it was withdrawn.

| `reference`, 4 volumes, gateways, 50 ms; three alternating runs of a debug build on a loaded host | Commit p50 ms | p99 ms | PUTs/s |
|---|---|---|---|
| Without the prototype | 65 to 67 | 80 to 82 | 89 |
| With it | 141 to 145 | 174 to 179 | 106 |

**Second attempt, only for plain clients.** Entries were acknowledged as before, so gateways, checkpoints and releases did not wait. Only a plain
connection's commit in the class `store` then requested a renewal, and awaited that proof or the volume's release. Nine cluster tests exceeded their
limits, in virtual time. A test stops at its first excess, so these are not the worst values:

| Test | Limit | Measured |
|---|---|---|
| `server_without_the_store_is_replaced_and_closes_its_connections` | A failover in 3 s | 3.04 s |
| `connections_to_every_server_follow_moves` | A stall of 500 ms | 506 ms |
| `commits_do_not_queue_behind_checkpoints`, `_prefetching` and `_compaction` | A commit in 100 ms | 101, 114 and 117 ms |
| `gc_checkpoints_busy_volumes_in_turn_by_default` | 70 ms | 101 ms |
| `periodic_checkpoints_build_no_queue_ahead_of_commits` | 62 ms | 103 ms |
| `forwarded_write_is_not_starved_by_rewrites_of_its_block` | A write in 150 ms | Not printed |
| `backlog_of_one_class_does_not_delay_the_other` | 100 ms and one confirmation | Not printed |

The proof must follow the entry, so no tuning meets the five limits of at most two round trips of 50 ms. Seven more tests timed out, this bug's included,
since they need a flush to succeed while the log state's PUTs fail. No test showed lost data or a wrong answer. It was withdrawn because it needs higher
limits in those tests, two of them for a failover and a move. It would also leave the loss open for dead gateways, and for a replicated log without a set.

A placeholder under each future key would keep one round trip, for a third PUT. It was not built: the loss of one placeholder would equal the
second history, and so block all volumes of a crashed server although no write is missing.
