# A lost log entry blocked volumes that had nothing in it

**Found by** a reading of the manual's caveats, and reproduced by an independent test, by a model. After a crash and the loss of one
entry, every volume of that log without a later write needed `volume recover`, which ends its attachment.

**Cause.** Only every 32nd entry has an index. The log state or a later entry proved that a newer entry had existed, but not what it held.

**Fix.** Whatever proves an entry now also has its *summary*: the last write of each of its volumes. An entry summarizes those that
were stored since the previous one was built, the log state summarizes the rest, and a tail has one summary. A replay and `check`
count a summarized entry only against a volume that lacks such a write.

An index in every entry was rejected by reasoning: it doubles the metadata, and does not cover the last entry.

**Entries without a summary.** One that was damaged before a renewal or a later entry covered it, or together with the entry that
summarizes it, still blocked those volumes. A replay now replaces each missing entry, and each one whose metadata it cannot read, with its
[copy](lost-last-log-entry.md#commits-through-the-store), so no volume is blocked. The test is
`saved_writes_survive_damage_to_entries_that_nothing_proves`. If the copy is damaged too, no intact object says whose saved writes the
entry held, so the refusal is the only safe answer.

**Tests.** `lost_log_entry_blocks_only_its_volumes`, `missing_tail_entry_is_harmless_if_it_only_repeats_stored_records`, and the mutation
`summary-of-lost-entry-ignored`. The tests that needed a blocked volume now lose two entries.

**Cost.** A volume identifier and a sequence number for each volume of an entry, and no request.
