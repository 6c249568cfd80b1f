# Every empty listing is verified

**Problem.** A store can answer a LIST with a well-formed empty page although keys exist. Each caller had to know that, and to name a key that its
listing must contain. Four rounds of independent tests, by a model, each found another caller that did not. The last two were `volume list`, which
omitted volumes, and the lookup of a fork's origin marker, after which GC deleted inherited data.

| Option | Result |
|---|---|
| A fixed key for the origin marker, and a known key for `volume list` | Rejected. It needs a new format, leaves older forks exposed until GC has visited them, and fixes two of about ten unverified callers. A known key also proves nothing once it is lost, which is when a recovery lists. |
| A temporary key under the listed prefix | Rejected. A crash or a late duplicate leaves it behind, and other listings would take it for evidence that a volume or a log exists. |
| **A second LIST without the prefix** | Chosen. It starts at the same position and asks for two keys. Each bucket has an end marker that sorts last, so the correct response is never empty, and its first key shows whether the prefix has any. |

`Store::list_page` and `Store::list_all` now verify each empty page, and the latter returns a `CompleteListing`. A caller that an omission only delays
asks for an `UnverifiedListing`, which no function that acts on an absence accepts. This replaced the end keys of the index, the seal that verified the copies of a
rebuilt log, and the repetition of a listing from an earlier key.

**Cost.** An empty result takes a second round trip: the lookup of an unused name, `volume show` of a volume without segments, and `volume list` while a shard
of the index is empty. A creation does not, since it lists its own index entry afterwards. Each listing of the whole index saves 16 PUTs and 16 GETs.

**Limit.** A page that has keys, and omits others, is detected only where the caller also names a known key.

## The version record of a release

A move's release does not wait for the [version record](late-duplicate-of-a-manifest.md), since that would add a round trip to the clients' pause. The log was
trimmed meanwhile, so a rollback of the manifest lost saved writes silently. Now only the trim point waits. The same gap followed a crash between a commit
and its record, so the reclamation of a log first advances the record of each volume that no longer needs it. So do an owner that has replaced a damaged
manifest, and the repetition of an edit that finds its earlier commit. That costs one GET in each of these cases.

## Deletion by identifier

An idempotency key protects the name's next volume only while some object records the key, and a request without a key has no protection. A deletion can now name the
volume's identifier. It is a header, since servers of the previous release refuse unknown query parameters. `volume delete` looks the identifier up
first, which costs one more call.

**Tests.** `list_of_volumes_trusts_no_empty_listing`, `empty_listing_of_its_origin_does_not_hide_a_fork_without_its_manifest`,
`rollback_of_a_manifest_with_a_lagging_version_record_is_reported`, `rollback_of_a_manifest_after_the_reclamation_of_its_log_is_reported` and
`deletion_with_an_identifier_spares_the_next_volume_of_the_name`.
