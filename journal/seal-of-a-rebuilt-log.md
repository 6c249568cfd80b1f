# A replaced owner committed past the seal of its rebuilt log

**Found by** an independent test, by a model.

**How it showed.** An idle owner was paused with a stopped clock, and the store lost its log state. The others rebuilt and closed the log, and
`volume recover` opened the volume. The owner resumed and acknowledged a FUA write, which no later read returned.

**Cause.** A commit's only proof of ownership is that its entry has no seal. Without the state, a takeover sealed after the last listed entry, and three
histories made that the wrong number:

| History | Seal | The owner's next entry |
|---|---|---|
| An idle log has trimmed all of its 3 entries. | 0 | 3 |
| The same, and a late duplicate has recreated entry 0. | 1 | 3 |
| Entry 1 is in flight, and entry 2 is stored. | 3 | 1, after which it acknowledges both |

A gateway's flush takes the same path, and a test in virtual time showed the same loss for it.

| Option | Verdict |
|---|---|
| Read the log state after each commit, or after the first one of an idle log | A round trip more. A concurrent read proves nothing, since the whole takeover can fit between it and the PUT. |
| Store the next number in a further object before the last entry is deleted | A collector of the previous release deletes whatever is below the trim point, so the trim point would have to wait for that object. It needs a new key. |
| Seal the successor of each listed entry | It needs no read, but a later takeover takes the lowest seal for the end. It does not help an empty log. |
| Never trim the last entry | Every release respects that. But up to 5 MiB of a deleted volume's data would stay until the server's next commit. |
| **The same, and an idle log appends an empty entry** | Chosen. No format changes. |

Only the last was built.

**Fix.** The trim point never passes the `stored_end` of the last stored entry. A takeover of a rebuilt log takes that value from the highest entry, and seals
the first gap from there on, as it does with an intact state. `models/rebuilt-logs.pml` has both rules.

**Cost.** No commit has a further request. A log sends two PUTs when its last batch has been checkpointed, and deletes that batch one renewal later.
Two objects of under 100 bytes stay for each running log.

**A truncated entry.** An independent test of this fix, by a model, truncated the kept entry to 16 bytes. A listing took it for a seal, so it was not restored from its copy, and the loss returned.
In a rebuilt log, such an object now counts as a seal beside a longer copy only if it has a seal's bytes.

An owner of the previous release still trims all of its entries.

## The loss of the last entry too

If the store loses the state and both objects of the last entry, nothing shows the number, and the loss returned.

No rule of the takeover alone can seal that log. A commit that takes one round trip creates a new key, and is stopped only by a seal under that key. Two idle owners, one at entry 3 and one at entry 300, leave the same
bucket once those three objects are lost, and a takeover can seal only finitely many keys. Further witnesses only raise the number of objects that must be lost. So the writer must notice the takeover. Only the last option was built:

| Option | Effect | Cost |
|---|---|---|
| Confirm each commit by the peer set after its PUTs | It ends the loss for a server with peers. | Each flush waits for its slowest peer, or for a second round trip to the store. |
| Commit by a CAS on one of a fixed set of keys | A lost key fails the commit, and a takeover can seal all of them. | A new log format. |
| If a log that had entries lists none, `volume recover` requires the owner's exit or `declare-lost`; otherwise also seal the numbers after the first gap | It covers the loss of a bounded number of last entries. | An operator's command in that case, and `declare-lost` must learn to record it for a log without a replica set. |
| **Compare the `Date` of the entry's response with that of the last renewal** | It covers the loss of any number of entries, and needs no peer. | None, unless those dates are over 3 s apart. One commit then also reads the log state. |

**Wrong guess.** "A commit that takes one round trip is stopped only by a seal" overlooked that the response has the store's time. The takeover of a rebuilt log starts after the last renewal, and waits for 3 s and then for 60 s.
So an entry that is stored within a few seconds of a renewal precedes that takeover's listing. The date of a renewal is read before it is sent: afterwards, it could be that of a response from after the pause.
Each shard has its own clock, so an entry on the secondary shard is compared with that shard's date. `models/lost-log-ends.pml` has the rule. No format changes.

On real processes, with a stopped clock and all three objects deleted, `a024a49d` acknowledged a FUA write on a `replicated` volume and lost it. With the fix, that write fails for both classes.

**What remains.** The limit is the lease plus 2 s, and at most 30 s. The loss still needs those three objects and a stopped clock, and now also one of these:

- The store sends no `Date`, or its clock is set back by about the length of the pause. `log_without_its_last_entry_is_fenced_although_the_stores_clock_is_set_back` is expected to fail.
- The takeover is faster than that limit, since it does not wait for 60 s. That needs a late duplicate in place of the lost state, or the loss of only a replicated log's state. With the default lease, the latter takes 4.6 s, unless a firewall has also faked an exit.

## Tests

`crates/log/tests/writer/late_entries.rs`, `damaged_logs/replaced_owner.rs`, the simulator's round `lose_state_of_paused_owner`, and the mutations `last-entry-trimmed`, `late-entry-not-confirmed` and `gap-of-rebuilt-log-not-sealed`.
The round's first version detected neither: its last reader used the bare name, which is refused after a recovery, and so ended the round without a check. Few seeds reach the round, so the store monitor
also checks the first rule in each log state. The date would hide a missing seal, so the tests of the seal also require that the writer has met one.
