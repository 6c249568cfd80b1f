# A lost manifest still took a retried snapshot, and failed an open one

**Found by** independent tests of the [copy of the snapshots](snapshots-of-a-lost-manifest.md), by models.

| How it showed | Cause | Fix |
|---|---|---|
| A snapshot that a retry had confirmed was lost with the manifest. | The first attempt ended between the commit and the copy, and the retry only returned the result. | A retry saves the copy before its reply. |
| An open snapshot returned errors. | After a compaction, its reader looked for the new root only in the manifest. | It also reads the copy. |
| `check` passed with a corrupt copy. | It did not read the copy. | It names the object, which `gc` rewrites. |

**Tests.** `snapshot_that_a_retry_confirms_outlasts_the_loss_of_its_manifest`, `open_snapshot_finds_its_new_root_after_the_loss_of_the_manifest`,
`each_missing_truncated_or_corrupt_object_is_named`.

**Cost.** One GET for each retry, and for each checked volume with snapshots.
