# A restore showed a template's deleted snapshot to tenants

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A fork used a deleted snapshot of a template. During a restore of both, and for a day after an interrupted one, each credential with that template could list and read the snapshot as `base@restore-ID`.

**Cause.** A collector soon retires a hidden snapshot, so a restore made the sources of forks visible temporary snapshots.

| Option | Verdict |
|---|---|
| Hide those snapshots from tenants' credentials | Each list, fork, export and attachment would need the check. |
| **Keep them hidden and mark them as temporary, and let a collector wait for their time of creation, which is a day ahead** | Chosen. No name leads to a hidden snapshot. |

The snapshots of a temporary volume stay visible, since no tenant's credential covers that volume.

**Test.** `interrupted_restore_keeps_the_source_of_a_fork_without_a_visible_snapshot`.

**Cost.** A collector of format version 4 retires such a snapshot at once, and the forks that are not restored yet then copy what they inherit.
After an interrupted restore that nobody repeats, the snapshot of an idle volume stays until that volume's next collection.
