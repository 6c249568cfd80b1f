# A replaced server could acknowledge an entry at the end of its closed log

**Found by** a model of the seal, once it had one more step of the code: a writer counts status 412 as a success if it then reads its own bytes. `a43bc3ed` has the bug too.
It was reproduced in virtual time, and not on real processes.

**How it showed.**

1. Only the copy of an entry has arrived. Taker B seals the entry's key, and reads the copy.
2. The store loses the copy. Taker A seals its key, and closes the log there.
3. B replaces the entry's seal with the copy. The writer, whose clock was stopped, repeats its PUT, reads its own bytes, and acknowledges the entry.

**Cause.** B removed a seal on which A's decision rested. Two other restores did the same: that from a secondary shard, and that of a rebuilt log, which replaced a seal that had arrived after its listing.

| Option | Verdict |
|---|---|
| A restored entry differs from the writer's bytes, as by starting with the seal | The first guess, and wrong. The log's reclamation deletes that object like any entry. The writer's PUT then succeeds without a 412. |
| A writer that has read its own bytes also reads the log state | It fails in the same way, and adds a round trip to some hedged commits. |
| A replaces the seal with a final one before it closes the log, so that B's CAS fails | A round trip in every failover. |
| B restores only after the close | A crash in between leaves an entry on the secondary shard alone, where no replay reads it. |
| **B first records in the log state that the log includes the entry** | Chosen. A's CAS to `Closed` and B's record exclude each other. |

Only the last was built.

**Fix.** A seal is replaced only below the state's `acknowledged_end`, or below the end of a closed log, and no log is closed below `acknowledged_end`. The restore of a rebuilt log leaves seals to that rule.
The writer is unchanged. `stored_end` could have carried the record, and the previous release would have respected it. But no takeover visits the entries below it, so none would finish the restore of one that has crashed.

**Upgrade.** The previous release ignores the field, and itself restores without a record. So the rule applies from format version 5, and until then takeovers send the same requests as before.

**Cost.** A takeover that finds only one object of an entry, or only its secondary objects, sends one more CAS. If the store loses that object after the record, and B crashes too, the replay reports a lost entry that nobody has acknowledged.

**Tests.** `crates/log/tests/writer/concurrent_takeovers.rs`, the variants `END_NOT_RECORDED` and `RECORD_NOT_CHECKED` of `entry-copies.pml` and `secondary-entries.pml`, and the mutation `seal-replaced-without-record`.
The simulator's store monitor checks both halves of the rule. It also accepts a seal below a log's end only if no intact copy of that entry exists; one damaged secondary object used to suffice.
