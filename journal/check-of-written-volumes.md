# `check` misreported written volumes and damaged logs

**Found by** independent tests of snapshots and of the operator's tools, by models.

**How it showed.** `check` of a volume that was being written failed for an intact volume, and did not name a corrupt segment. For
a damaged log entry it named no volume, and failed for every volume of that server.

**Cause.** A finding counted only if its root was still listed, which the head of a written volume never is. Each collected object
restarted the whole check, so one that took longer than the time between collections never ended. Logs were checked without their volumes.

**Fix.** The object decides, not the root. No collection makes an object corrupt, and a missing segment is damage if the current
manifest references it. Otherwise the check skips that segment's blocks and, if pages were collected, continues at the same block
in the root's successor. A further attempt reads no block of a root that has passed. Remembering every verified location would
be simpler, but its memory grows with the volume.

A damaged batch is reported for its volume. An unreadable entry is reported for each volume of the log, unless an index or
the write numbers of its other batches prove that the entry has nothing that it needs. The first version also accepted a
batch of a tail as that proof, although a tail repeats earlier batches. A seed of the simulator showed it, and
`tail_does_not_prove_that_a_lost_entry_is_unneeded` now does.

Seed 2767 then showed a twin. A batch's segment had been collected, and the read of the manifest, which would have
shown that nothing needs it, failed. The check reported the segment as missing. It now reports the failed read.

**Tests.** `unreadable_manifest_does_not_make_a_collected_segment_count_as_damage`,
`check_that_outlasts_many_collections_reports_exactly_the_damage` and `damaged_log_entry_is_reported_only_for_its_volume`.

**Cost.** An optional field in a reply between servers, and 32 bytes for each batch and index record of a log while it is checked.
Blocks that are written or moved during a check may not be read by it.
