# Backup commands succeeded without volumes

**Found by** an independent test, by a model, in four ways.

| Symptom | Cause | Fix |
|---|---|---|
| `verify` and `restore` of a backup with omitted volumes, as a schedule makes it from its third attempt, exited with 0. | The catalog had only their count, which neither command looked at. | The index stores their names and causes. Both commands name them, and fail. For an index of format version 4, they state the count. |
| A `create --omit-failed` that the CLI had retried named no volume. | The retry's report came from the catalog. | It reads the index. |
| Without names, both commands took a backup of one volume. | That was the fallback in a location without a backup of all. | They ask for names or `--backup`. |
| `list` showed no backups after the loss of the catalog. | A reader took a missing catalog for an empty one. | The catalog is [rebuilt](backups.md#a-lost-catalog). |

Taking an omitted volume from an earlier backup automatically was rejected. The restored cluster would mix points in time that may be days apart, and report one of them.

**Tests.** `crates/server/tests/cluster/backups/omissions.rs` and `lost_catalog.rs`.
