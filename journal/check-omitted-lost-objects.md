# `check` omitted lost objects

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `check` passed after the loss of an imported volume's index entry. Of five lost segments, it named one.

**Cause.** The search for volumes outside the index skips those that have only a manifest, as every tombstone does. The check of a
root ended at its first error.

**Fix.** That search also takes the child of each pin. After an error, the root's table is compared with the listing, and up to
256 further missing segments are named. To find a volume that has never had data, a check of all volumes also reads each
manifest that the index lacks.

**Tests.** `check_finds_the_lost_index_entry_of_an_unwritten_fork`, `check_finds_the_lost_index_entry_of_a_volume_without_data`
and `each_lost_segment_is_named_but_only_for_a_volume_that_needs_it`.

**Cost.** One more read of a table for each damaged root. A check of all volumes sends one GET for each tombstone, up to 256 at once.
