# Flushes were acknowledged for data that the store lacked

## How it showed
An independent test of the store's faults, by a model, put a proxy before the store. A flushed write read as EIO after a restart if
the proxy answered one segment PUT with 412, or if it flipped one bit of a log entry on its way to moto or SeaweedFS.

## Cause
`create_immutable` took any 412 for its own earlier attempt. Segments, spills, pins, index entries and member entries all use it.
And the client sent a CRC64NVME header without testing that the store verifies it.

## Fix
After a 412, `create_immutable` reads the object. It repeats the PUT if there is none, and replaces other content, which is right
whether the object or the response is damaged, since the key has only one possible content.

The start-up test sends a body that does not match its checksum. Unless the store refuses it for that reason, the client compares each
ETag with the body's MD5, reads the object back if they differ, and replaces a damaged upload under its own ETag.

Rejected, by reasoning: refusing such stores would lock out existing buckets; an echoed checksum header does not show that it was
verified; a plain retry would meet the damaged object, which for a log entry looks like a seal.

## Tests
`crates/store/tests/s3/uploads.rs`. The simulator now draws false 412s, and has the mutation `status-412-confirms-upload`.

## Cost
One GET for each 412 of an immutable object, as when a hedge overtakes the response of its first copy. One more PUT at the start.
On a store without checksums, an MD5 of each upload, and a GET if its ETags are not MD5 digests. There a damaged upload is visible
until its replacement, so a crash in that round trip leaves a damaged object.

## Only the sending attempt replaced a damaged upload
An independent review, by a model, delayed or dropped the response to a damaged log entry, or failed its replacement once. The hedge
or retry got 412, the log took its own entry for a seal, and the replay hid a saved block.

On such a store, each upload now has the hash of its intended content as user metadata. After a 412, an attempt reads that hash, and
if it is its own, verifies and replaces the object. This covers every conditional write, whereas a rule in the log's writer would
have missed the records. It costs an XXH3 of each upload and a GET for each 412, and needs a store that keeps user metadata. The test
is `retry_replaces_its_own_damaged_upload_but_no_other_object`.

The review also read that a lasting false 412 was retried at a constant 10 ms. The delay now grows to 0.5 s
(`retries_after_a_false_412_back_off`).

## A takeover replayed a damaged upload
If the writer crashed before the replacement, the blocks of its damaged, unacknowledged log entry read as EIO, and hid their saved values.

An object whose body differs from its hash, and whose ETag is the MD5 of that body, was damaged before it was stored. Its writer compares
the ETag, so it has not confirmed it. A seal now replaces such an entry, under its ETag. On such a store, a takeover tries the seal at each
entry that nothing shows to be confirmed. That costs one GET, and a PUT and three GETs for each entry that was in flight with the last.
The test is `seal_replaces_a_damaged_entry_only_if_it_was_never_confirmed`.

If ETags are not digests, a damaged upload equals a confirmed entry that decayed later, whose saved writes must not be dropped silently.
The attempt to seal it returns both the entry and its [copy](lost-last-log-entry.md#commits-through-the-store), so the takeover verifies
all of its blocks, and replaces it with an intact copy. The test is `takeover_replaces_a_damaged_upload_with_its_copy`.

## Preventing the damaged upload
A damaged record replaces its last version before any response can show that. But a manual test with `curl` showed that SeaweedFS 4.18, which
ignores CRC64NVME, refuses a wrong `Content-MD5`; moto accepts it. Such stores now get that header, so SeaweedFS never applies a damaged upload.
The digest precedes the PUT instead of overlapping it. The test is `store_that_verifies_only_content_md5_never_holds_a_damaged_upload`.

A store that ignores that header too needs [staged uploads](interrupted-damaged-uploads.md).
