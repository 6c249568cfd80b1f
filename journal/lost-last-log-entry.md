# The loss of a crashed server's last log entry was silent

**Found by** a reading of the manual's caveats, and reproduced for both classes by an independent test, by a model. A saved write
vanished, and `check` passed. It is fixed for commits through a replica set, and open for commits through the store.

**Cause.** A takeover seals the first missing entry, unless the log state or a later entry proves that it has existed. Members trimmed
their records as soon as the entry was stored, and a busy replicated log replaced its state only every 2 s.

**Fix.** A member keeps the records of an entry until that proof is stored, so the tail replaces a lost one. Only a member that lags
behind the store still skips them. The state is again replaced every 0.5 s. That made a change of the set wait for a periodic CAS, and a
test's stall rose above its limit of 150 ms, so the change now takes the lock first.

**Test.** `commit_survives_the_loss_of_an_entry_that_nothing_proves`.

**Cost.** 1.5 more PUTs a second for a busy replicated log. Replicas and tails hold one more entry's records.

**What remains.** A commit through the store writes one object. "The entry was acknowledged and lost" and "its PUT never arrived" then
leave the same bucket, and the second must open without a command. Only a gateway knows the difference, and refuses to continue.
`loss_of_the_last_log_entry_is_reported` is expected to fail. A fix needs a second object before each acknowledgement:

| Option | Cost by reasoning |
|---|---|
| A concurrent copy of each entry, from which a takeover restores it | Twice the PUTs and the uploaded bytes of the log |
| Acknowledge an entry once the next one is stored, which may be empty | Two round trips for each flush |
| A concurrent marker without data | It does not work: after an ordinary crash, a marker without its entry would count as a loss. |

Neither of the first two has been built.
