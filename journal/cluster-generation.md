# One cluster generation instead of rewritten tokens

**Problem.** The first start on a restored or cloned bucket rewrote the token in every indexed manifest. A manifest or an index entry that the restore
[had omitted](incomplete-restore-kept-tokens.md) kept the original's token, and 40,000 volumes [took 28 s](restore-exceeded-start-timeout.md). The start also guessed
in two ambiguous cases: a missing marker meant no copy, and a rewritten marker after a crash [meant a copy](false-bucket-copies.md) to a server without a cache directory.

| Option | Result |
|---|---|
| Combine the generation with a token wherever one enters or leaves a server | Rejected. Tokens cross more than ten interfaces, and one that is forgotten accepts the original's clients. |
| Replace the token when a volume is acquired | Rejected. `volume show` and the handshake read ownerless manifests, so they would return and accept the old token. |
| XOR the tokens at each encoding and decoding, without a new field | Rejected. It cannot tell which manifests need their connections cleared and their gateway token set. |
| **Store the generation in the manifest, and convert at each read** | Chosen. One function derives the tokens, and all servers derive the same. The next ordinary commit stores the result. |

A generation is random and not a counter, since two restores of one image must differ. Existing buckets have generation zero, which changes no token. The attachment's identifier also depends on the
generation, because the list of the original's logs, which refuses its gateways first, is incomplete if the restore is.

A server of format version 3 ignores the generation. Waiting for the activation of version 4 would need the old rewrite as a second path. No server runs when a generation starts,
so that start raises the layout's version instead, and older servers can no longer start.

## Who decides

| Evidence, while no member runs | Decision |
|---|---|
| The cache directory has a later position, or the marker's time has changed after a clean stop | A copy. With credentials it needs a confirmation, as before. |
| The marker's time has changed after a crash, the marker is missing, or the record is missing or corrupt | The start is refused, with one code for a copy and one for the original. |

Refusing in the first case too was rejected. It would add a step to every documented restore, and the wrong guess there ends mounts but loses no saved write.

The probe for stores whose modification times change by themselves is gone, since only emulators before format version 3 needed it. `store/lineage` stays: it
refuses a mix of buckets from different copies, which a generation in one bucket cannot detect.

## A lost record

At first the generation was only in `cluster/copy`. If that was lost, the code for the original reset the generation to zero. An independent test, by a model, showed that the
original's tokens and bare names were then accepted again, and the current tokens refused. If the marker was lost too, that happened without any confirmation.

| Option | Result |
|---|---|
| Derive the tokens with a hash, which cannot be inverted | Rejected. A manifest that has had no commit since the restore still holds the original's token. |
| Offer the code for the original only to a server with a cache directory | Rejected. That directory can be older than the restore. |
| Put the generation in the marker | Rejected. The keys share a prefix, so one mistaken deletion removes both. |
| **Keep a second record, `cluster/generation`** | Chosen. Each start saves it before it serves, and running servers repair it. A bucket that was never copied has none. |

**Limits.** An image of the store's disk is still undetected if the first server has no later cache directory. If the record and `cluster/generation` are both lost, only a
server that has kept its cache directory knows the generation to continue with.

**Tests.** The end-to-end `bucket_copies`. The simulated store now has modification times. Its restores are disk images, complete copies, or copies without the marker or its
record, and `cluster-generation.toml` has the mutations.
