# A lost index entry dropped a volume from all backups

**Found by** an independent test, by a model. The store lost one `index/` object. `backup create` succeeded without that volume, and `prune --keep 1` deleted its last backup.

**Cause.** The index was the only source of the list of volumes.

| Second source | Result |
|---|---|
| The previous backup | It misses a volume that was created since, and does nothing for the first backup. |
| The name records | They are never deleted, so each backup would read three objects for every name ever used. |
| **The listing of `volumes/`, as `gc` uses it** | A ready volume has objects other than its manifest, and a tombstone costs no GET. |

**Cost.** A backup of all volumes sends one LIST for each 1,000 objects under `volumes/`, in 16 concurrent ranges.

**Test.** `backup_of_all_volumes_has_those_that_the_index_has_lost`.
