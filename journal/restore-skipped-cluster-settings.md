# A restore into an empty cluster skipped its settings

**Found by** an independent test, by a model. A test volume had just been deleted, or a restore interrupted. The restore of all volumes succeeded, and the retention was 30 days instead of 365.

**Cause.** "Without volumes" meant an empty index, which also lists deleted volumes and drafts.

**Fix.** Only a ready or unreadable volume that is not temporary counts. A restore that does not apply the settings names those that differ, as `skipped_settings`.

**Test.** `restore_applies_the_settings_unless_a_volume_exists_and_then_names_them`.
