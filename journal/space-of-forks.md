# Forks kept too much data, and `gc` did not end

**Found by** an independent test of snapshots, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| The deletion of a template gave each live fork a full copy. | Each fork was the only one of its hidden snapshot, whose segments counted as freed although other snapshots kept them. | Segments that the neighbouring pinned snapshots reference do not count, and a chain needs a parent with one pin. |
| A loop of "fork, delete the parent" multiplied the stored bytes. | The next fork interrupted each copy, and kept both the original and the partial copy. | A fork copies only if it is likely to outlive the copy, judged by its parent's lifetime and its own age. |
| The pin of an abandoned fork stayed. | Only the pins of deleted snapshots were reviewed. | All are, up to the first that is required. |
| `gc` did not end under constant forks. | Each collection of the parent found new forks, whose collection repeated the parent's. | A job follows a live volume's forks in three of its collections. |

**Still open.** Only a complete copy frees an ancestor. While each generation is shorter than a copy, the deleted ancestors stay, each
with the segments that its descendants inherit. `generations_that_are_shorter_than_a_copy_accumulate_no_ancestors` is expected to fail.
A fork could instead copy only its parent's own segments, and then move its pin to the grandparent. That was not built. It pins a retired snapshot, which the parent's collector assumes
never happens, and the origin marker, `check` and backups all assume that a volume has one origin for life.

**Tests.** Those of `life_cycle/forks.rs`.

**Cost.** One GET in each collection for each live snapshot that has forks.
