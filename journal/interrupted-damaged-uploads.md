# A crash left a damaged upload on a store that verifies no checksum

**Found by** an independent review of the [verification of uploads](unverified-uploads.md), by a model. On moto, a proxy flipped one bit of a manifest's PUT
and killed the server. The volume could then only be deleted. With the log state, it did not open within 60 s.

**Cause.** Such a store applies the damaged PUT before any response can show it, and only the writer had the intact content.
Without MD5 ETags the same held for a log entry whose second object never arrived.

**Fix.** The start-up test also tries `Content-MD5`. If the store ignores that too, each attempt of a conditional PUT first stores and verifies its content under
`store/uploads/ID/KEY`, and names `ID` in the object's metadata. A GET whose body differs from the hash in that metadata replaces the object with the staged
content, under its ETag. That completes a write whose condition has held, and changes nothing if only the response was wrong.

Segments are not staged, since nothing references an unconfirmed one. Nor are entries if ETags are MD5 digests, since a seal discards a damaged one.
A server stages everything else while its test has no result, so it now repeats that test in the background.

| Rejected option | Why, by reasoning |
|---|---|
| Refuse such stores | Existing buckets must open. |
| One fixed key for the staged content | A competing writer or a late duplicate overwrites it. |
| Return to the previous version | It needs the same second object, and a proof that the damaged version was never confirmed. |
| Send the content twice in one body | Damage need not spare either half. |
| A conditional CopyObject from the staged key | It needs a store that enforces conditions on a copy's target. |

**Cost.** Only on such a store: a PUT, a DELETE and one more round trip for each write of a record, or two without MD5 ETags, which then also applies to each flush.
A crash or a cancelled hedge leaves its staged object. A server that has seen it for an hour reads `KEY`, and deletes it. So the fix assumes that no
damaged PUT of a crashed writer arrives later than that.

**Tests.** `interrupted_writer_leaves_no_damaged_upload` and the others in `crates/store/tests/s3/uploads/staging.rs`, and
`takeover_restores_a_damaged_upload_whose_second_object_never_arrived`. As an expected failure, the first had damaged all uploads and required that the key never
hold such a body. It now damages one, cuts the writer off, and requires an intact object from the next read on. Both cases on moto pass.
