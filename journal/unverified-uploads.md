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
until its replacement, so a crash in that round trip leaves a damaged object, though no acknowledged write depends on it.
