# Wrong GET bodies made a server overwrite intact records

## How it showed

Independent tests of the store's faults and of recovery, by models, put a proxy before one server. For a few seconds it
answered GETs with status 200, the right ETag and no body. Every stored object was intact, and the server replaced:

- a log state, which fenced a healthy owner and left its volumes to `volume recover`. If both states of the owner read
  as empty, the replica set was dropped, and with it saved writes;
- a name record, which then named a deleted volume. GC could go on to discard the live volume's manifest;
- the cluster record, by its own older copy, which undid a revocation and a longer retention.

A later test of the core, by a model, needed only one such response, to the read that follows a refused PUT. A server took
its own entry for a seal and fenced itself, and a takeover took its own seal for an entry and closed the log after it.

## Cause

Two bad reads counted as damage, and the repair was conditioned on the ETag of the bad response: that of the intact object.

## Fix

`Store::get_decoded` takes a body that cannot be decoded for an invalid response, as it does an HTML page, unless:

1. a second GET returns the same bytes and ETag, and a LIST shows that size; and
2. the store gives an upload of those bytes the same ETag; or else 16 further GETs repeat them, while 16 concurrent GETs
   of a control object are correct.

The upload lets the store compute the digest, so no algorithm is assumed. A second upload shows whether ETags are digests
at all: with SSE-KMS they are not, and the control object is the only evidence there is. If they are, and the digest
differs, the damage is *unproven*: a rotten medium and a path that corrupts one key look alike. Reads report it as
`data_loss`, but only a write that would also be right for the intact record may replace it.

Options that were rejected:

| Option | Why not |
|---|---|
| Refuse only empty bodies, or compare only the listed size | A corrupt body of the right length passes. |
| Compare the ETag with an MD5 | The emulator, SSE-KMS and multipart uploads have other ETags, so nothing would be repaired there. |
| Wait for a time, or ask another server | A fault can outlast any wait, and all servers can share a proxy. |

## Every place that overwrites, discards or acknowledges

| Place | Evidence |
|---|---|
| Rebuild of a log state | Proven damage of one version for 3 s, so its server renews nothing. For a replicated log, a closed incarnation, or proven damage of that state too. |
| An owner rewrites its log state or manifest | Proven damage, then no sign of a takeover, then the lease |
| An owner gives up after a refused entry or CAS | A seal, a decoded record, or damage. Before, a wrong body for its own earlier attempt fenced it. |
| The position of a seal | A listing with a known key, and a decoded entry or damage. Before, a wrong body for a rival's seal moved the end past it. |
| `recover` or `restore --force` discards the writes of a log entry or spill | Proven damage of the whole object, or its absence from a listing with a known key. The first fix accepted unproven damage here because an operator had asked; a review by a model then lost a FUA write by following the error's advice. |
| `restore --force` discards an owner's writes | A missing object; or proof that reads of the corrupt one are correct, and a second failed checkpoint. At first a stalled volume needed no evidence; it now repeats its checkpoint and needs the same (`forced_restore_of_a_stalled_volume_needs_proof_of_damage`). |
| A name is bound to a ready volume | An intact manifest, read after the damaged version that conditions the write. The reverse order could undo a later `create`. |
| A name is bound to a damaged volume or a tombstone, or a draft is abandoned | Proven damage of the record and of each unreadable manifest, and a complete index |
| GC discards a manifest | Proven damage, and an intact name record of another volume |
| A forced delete discards a manifest | Any damage: the request deletes the volume in either case. |
| The cluster record is rewritten | Proven damage, or a copy with the stored ETag |
| An export record counts as a lost client | Any damage. Only `reset-export` replaces it. |
| A missing record, index entry or member entry is written | A create-only PUT, which an existing object refuses. The bodies of the entries are never read. |
| A log's entries, or a member entry, are deleted | Decoded states and manifests. A damaged manifest keeps the log. |
| A member discards or stops a replica | A decoded state that is closed, rebuilt, or has a later set |
| A flush is acknowledged | A confirmed PUT, a GET of equal bytes, or three fsyncs |
| A replica counts as absent or short | [A scan without errors](replica-scan-read-errors.md) |
| A log closes without a member | A complete copy, [a declaration](declare-lost-of-intact-replicas.md), or [a stored tail](rebuilt-log-with-a-wiped-member.md) |

## Tests

`damaged_logs::wrong_bodies` in the server's cluster tests has each record, with empty and corrupt bodies and both kinds of
ETag. The emulator and the simulator have both faults, and a mutation removes the comparison with the listing.

## Cost

- Nothing while objects decode. The first read of a damaged version costs a server a LIST, three PUTs, a DELETE and up to
  33 GETs.
- If a store keeps the digest of an object that its medium has corrupted, a dead server's log state is no longer rebuilt
  until an operator restores or deletes it. The same holds for the cluster record with no server running, for the record
  of a name without a ready volume, and for a deleted volume's manifest. `recover` and `restore --force` refuse such
  an object until it is restored or uploaded again. The error names it.
- New temporary keys, `probes/RANDOM/KEY`, which no release reads.

A mutation that skipped the read of the control object was removed, since none of 400 seeds detected it.

## One key's responses with SSE-KMS

A review, by a model, showed that a fault which corrupts all 18 reads of one key in the same way, and none of the control object,
still counted as damage. A wrong entry of a cache does that, and `recover` then discarded a saved write. No rule on bodies and ETags
separates it from real damage.

The server now has the store copy the object to a new key, and reads that. The bytes do not leave the store, and no cache knows the key.

| Rejected option | Why |
|---|---|
| Count all such damage as unproven | No record would be repaired with SSE-KMS. |
| Ask for the stored checksum | The S3 library cannot sign that header, and objects of other tools may have none. |

The test is `recovery_keeps_an_intact_log_entry_whose_etag_is_no_digest`. As an expected failure it had corrupted the stored object, which
must stay recoverable; it now corrupts only the responses. The cost is one CopyObject and one GET for each damaged version, only on such stores. The
request has run against moto, and not against Amazon S3. A path that corrupts the same content under every key is still taken for damage.
