# A duplicate acted again after the loss of its record

**Found by** an independent test of the [archive of requests](late-duplicates-of-requests.md), by a model.

**How it showed.** A volume was deleted and its name reused. The store then lost the manifest, the tombstone or the name record, and the
name was freed and used again. A late duplicate of the first deletion deleted the newest volume.

**Cause.** Only the manifest that the name led to listed its last 256 requests.

**Fix.** A request with a key is archived before its reply, and every attempt reads that object. A forced deletion of a damaged manifest
checks it too. A refused attachment is now also looked up in the archive.

A flag in the replacement of a damaged manifest, which limited the lookups to such names, was tried first. It cannot cover a lost name record.
One lookup beside the read of the name record was not enough either: a delayed GET of that record led to the successor.

**What remains.** If a server dies between the commit and the archive, and no retry follows, only the manifest has the request.
No reply has confirmed that request.

**Tests.** `duplicates_have_no_effect_after_the_loss_of_their_record`, `attempt_that_reads_its_name_record_after_the_loss_of_its_outcome_has_no_effect`,
`refused_attach_stays_refused_after_many_later_requests`.
No seed delays a duplicate across the loss of its record, so this has no mutation.

**Cost.** From format version 3: one more round trip, and a permanent object of under 100 bytes, for each request with a key. Two concurrent GETs for each request.
