# `check` blamed the next volume of a name

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A damaged volume was deleted and created again, while a fork that did not use the lost block remained. `check`
kept naming the volume and its snapshot, so the manual's next step would have restored intact data.

**Cause.** Deleted volumes and snapshots were described by their former names, and all of their blocks counted.

**Fix.** They are described as deleted. In the full pass, a retired root needs only its segment table, since each fork verifies
what it uses. The incremental pass still reports the root, which is what starts the full pass.

**Test.** `each_lost_segment_is_named_but_only_for_a_volume_that_needs_it`.

**Cost.** None.
