# A late duplicate of its creation hid the loss of a log state

**Found by** the simulator, which then suppressed the case, and reproduced by an independent test, by a model. All members of a
set crashed with saved writes only on their disks. The store lost the replicated log's state, and a proxy repeated the PUT that had
created it. The volume opened without those writes, and `check` passed.

**Cause.** The first version is an intact, open state without a set, a trim point or a stored end. Reading the code showed four effects:

| Effect | Fix |
|---|---|
| A takeover sealed no replica. | Before it revokes a state without members, it reads the set record and adopts a newer set. That is also right in an interrupted change of the set. |
| A closed log lost its tail. | An open state is marked as rebuilt if the log has a tail marker, or is known to have been closed. |
| If two entries were in flight together and only the first was trimmed, the seal took its place and hid the second. | The trim point passes the last entry's `stored_end` only if that trims all entries. |
| A running owner fenced itself, and a replaced one took the state for proof that no takeover had begun. | The owner treats a version below its last confirmed one as damage. |

A placeholder as the first version was rejected by reasoning: ETags are digests, so a duplicate of the second PUT would follow it.

**What remains.** Like a rebuilt state, the first version cannot tell trimmed entries from lost ones, so volumes without a later write
need `volume recover`. It proves no entry, so it widens the window of [a lost last entry](lost-last-log-entry.md). The simulator
still refuses the duplicate if it has also damaged an entry of that log.

**Tests.** `replicated_takeover/first_version.rs` and `first_version_of_the_state_hides_no_entry_after_the_trim_point`. The simulator
injects the duplicate, and has the mutation `first-version-hides-replica-set`.

**Cost.** One GET in the takeover of a replicated log without a set. The trim point can lag by the entries that were in flight together.
