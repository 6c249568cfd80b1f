# A refused `volume set` had changed the settings

**Found by** an independent test, by a model.

**How it showed.** A request with a 17th label and a durability class failed with `limit_exceeded`, and the class had changed.

**Cause.** The settings and the labels were two commits, and only the second checked the number of labels. Each also resolved the name by itself.

**Fix.** One edit has both, so one commit applies or refuses them. Checking the count before the first commit was not enough: two concurrent requests both pass
that check. An owner of the previous release cannot decode the new edit, so that check, with both commits bound to one volume, remains until format version 5 is active.

**Test.** `refused_update_of_labels_changes_no_setting`.
