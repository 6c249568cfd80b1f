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

**Tests.** `replicated_takeover/first_version.rs` and `first_version_of_the_state_hides_no_entry_after_the_trim_point`. The simulator
injects the duplicate, and has the mutation `first-version-hides-replica-set`.

**Cost.** One GET in the takeover of a replicated log without a set. The trim point can lag by the entries that were in flight together.

## The first version hid the loss of a proven entry

The first version proves no entry. So if the store also lost the last entry and its copy, the volume opened without that write.
The simulator had refused the duplicate with a false 412 whenever it had damaged an entry of that log.

**Fix.** Once a state has proven an entry, the server creates `logs/LOG/proven-entry`. A takeover that finds the first version beside
it marks the log as rebuilt, as it does if the state is simply lost. The false 412 is gone, and the store monitor now exempts only
the write that replaces a damaged object, instead of every later one.

**Test.** `first_version_does_not_hide_the_loss_of_a_proven_entry`. No seed of 400 reached the case, so it has no mutation.

**Cost.** One PUT and one empty object for each log with entries, and a GET in the takeover of a first version. After such a duplicate,
every volume of the log needs `volume recover`, so `takeover_seals_the_set_that_a_first_version_omits` now runs it.

**What remains.** A duplicate of the second PUT, after that of the first, is trusted again. So is the first until the marker is stored.
