# A failed `prune --keep` omitted the unreadable backups among the expired ones

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Backups 1 and 4 of five had lost their index. `prune --keep 2` named only 4, and `prune 4` then failed because of 1. Nothing was lost.

**Cause.** The plan does not read a backup that it removes. An unreadable one among the kept cancels the expiry, so the others remain unread.

**Fix.** A cancelled plan also inspects the expired backups. Only that failing prune pays for the reads.

**Test.** `failed_prune_also_names_an_unreadable_backup_that_has_expired`.
