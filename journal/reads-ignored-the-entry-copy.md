# Saved blocks gave EIO although their entry's copy was intact

**Found by** an independent test of the store's faults, by a model, which truncated a crashed server's entry that an index lists.

**Cause.** Only a takeover used the [copy](lost-last-log-entry.md), and only for the metadata that it reads. So a corrupt block had the same
effect, as did any damage to a running owner's entry that had left its cache. `restore --force` then discarded such writes.

**Fix.** Every read of stored blocks, also that of a checkpoint, tries the copy of an entry that is missing or fails its verification. If both fail, the
error with less evidence of damage is returned, so `restore --force` needs a proof for each of the two.

| Rejected option | Why, by reasoning |
|---|---|
| Verify all entries in a takeover | It would read the whole log before serving, and miss later damage. |
| Rewrite the entry | The next checkpoint ends its use, and a rewrite would race with its deletion. |
| Try the copy only in the retries of a single block | Those are sequential, and take seven round trips for each block of a truncated entry. |

**Cost.** Nothing while entries are intact. Otherwise one more round trip for an uncached read, and three for one that races with the entry's deletion.
`check` names the damaged entry until a checkpoint covers it.

**Tests.** `damaged_entry_that_an_index_lists_is_restored_from_its_copy`, `copy_serves_the_reads_and_the_checkpoint_of_a_running_owner` and
`forced_restore_needs_proof_of_the_damage_of_an_entrys_copy`.

## The replay of a rebuilt log

A model's review found the same mistake there. Only the close of such a log restored its entries, so `volume recover` discarded one that was damaged
afterwards. Each replay now restores them too, for two more LISTs, and one more GET for each entry. The test is
`recovery_restores_an_entry_that_is_damaged_after_the_close_of_a_rebuilt_log`.
