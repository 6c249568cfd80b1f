# The S3 client: errors, limits, hedges and the shard layout

## Errors
`object_store`'s variants merge what must stay apart: `AlreadyExists` is both 409 and 412, and `NotFound` is both a
missing key and a missing bucket. Taking a 409 for "exists" would acknowledge a segment that was never stored, and
a missing bucket made `compare_and_swap` loop forever (the PUT fails, the GET finds nothing, the condition seems to
hold). So the client classifies by HTTP status and S3 code, and only `NoSuchKey` means missing.

## Responses that prove nothing
The library parses any XML document as a complete, empty listing. One LIST with status 200 and an `<Error>` body made a
collector drop a pinned snapshot and delete a fork's data. It also takes any page with an ETag for a stored PUT, and
panics on a DeleteObjects error for a key that was not requested. There are two independent defenses:

1. The HTTP layer checks each successful response against its request.
2. A well-formed page can still be falsely empty, so a listing on which a deletion rests must contain a known key.
   That alone is not enough: the manifest sorts before the pins, and an empty second page would hide them. After an
   empty page, the listing continues from one key earlier, which gives that page a known key too.
   The step doubles with each consecutive empty page. A constant step cost one request for each
   listed key that a collector had deleted meanwhile (seed 2001034).

Rejected by reasoning: two listings that agree double the requests and fail together during a burst. Listing from the
bucket's root up to `store/identity` needs no new keys, but transfers 1,000 unrelated keys each time. The index has no
key that must exist, so `index/N/~end` is created when a damaged log is reclaimed, the only deletion that rests on it.
A well-formed page that has the known key and omits others remains undetectable.

## Rejections
A 401 or 403 used to fail a read at once, which a mounted filesystem sees as EIO. It also ended a CAS whose earlier
attempt had been applied, so a server could own a volume without knowing it, and shut down "cleanly". Retrying every
request for ever fixes both, but one denied or archived object would then stop `gc`, `check` and the background loops.
So writes and clients' reads retry without limit, and other requests for 3 s. The start-up test still fails at once.

## Delete markers
In a versioned bucket a LIST can return thousands of empty, truncated responses. The client followed their tokens within
one attempt, so each timeout started again from the first key. Now each response is an attempt of its own. Caching
tokens between calls was rejected, since a later listing would skip keys created meanwhile. Log cleanup also starts
1,000 entries below its previous end. Deleting by number would need no listing, but would leave every late duplicate.

## Payload signing
SHA-256 costs about 7 ms per 8 MiB on the calling task (an earlier measurement, not repeated here), which would
block one of a small server's two threads during a checkpoint. The default is an unsigned payload with a CRC64NVME
header, which the store verifies. `is_payload_signed` is for stores that refuse that.

## Where the concurrency limits are
The first plan was a semaphore per class inside the S3 client. It was dropped before it was built: the wait for a
permit would count towards `Store`'s timeout and latency estimate, so under overload each request would be hedged
while still queued, and cancelled just after it was sent. The limits are in `Store`, outside the timeout, where the
simulator also covers them. With 10,000 segment PUTs queued for longer than the timeout, a lease PUT takes one round
trip and no request is sent twice. Latency estimates and hedge credits are per class too, so that bulk traffic cannot
spend the log's credits. Each shard also has adaptive limits ([fleet.md](fleet.md#congestion-control)).

## Hedges
Measured in virtual time against the fault model, at 50 ms:
- 2% of requests 100 to 400 ms slower: p99.8 below 150 ms, with less than 3% more requests.
- Hedges were limited to two per attempt, so a hang followed by two 503s waited for the 2 s timeout, which is longer
  than a lease. The limit is now on copies in flight. With 1% hangs and 10% 503s, the slowest of 100,000 PUTs takes
  less than 1.5 s.
- After 90 s in which every request hung, the test saw a request complete 3.8 s after the outage ended, and the bound
  was 16 s: the timeout had grown eightfold and the credits were spent. A fixed timeout would never make progress on a
  slow store. Now the first copy keeps the growing timeout, and a hedge is replaced every base timeout without
  credit. Recovery takes less than 3 s, and a store with 5 s of latency still works.

## Shard layout
Options for recognizing a wrong configuration:
1. Record the URLs. Servers can reach one store by different addresses, and an emptied bucket would pass.
2. A cluster id and an index in each shard. Telling a half-finished first start from a misspelt, empty bucket needs
   an "initialized" flag, a CAS and an order of reads.
3. A random identity in each shard, and the list of identities in every shard, all create-only. Chosen: it is
   idempotent, and any missing, repeated, reordered or emptied shard changes the list.
