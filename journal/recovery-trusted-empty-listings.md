# A recovery and a drain trusted falsely empty listings

Superseded by [Every empty listing is verified](verified-empty-listings.md).

**Found by** a reading of the code, by a model, and shown in virtual time. The second case came from a search for the same mistake.

| Damage, beside an empty LIST | How it showed | Fix |
|---|---|---|
| A log state and one entry are lost. | `volume recover` gave up a saved write whose copy was intact. | The listing of `copies/` must contain the copy of the log's seal or, before the seal, of its last entry. |
| The state of a crashed server's first log is lost. | A drain discarded a replica with writes that the store lacked. | GETs must also show that the replicated log's state and its set record are absent. |

**Cause.** Both took an empty result of `list_all` as proof of absence.

**Tests.** `recovery_discards_no_copy_that_a_falsely_empty_listing_omits` and `drain_discards_no_replica_of_a_log_that_a_falsely_empty_listing_omits`.

**Cost.** Up to two GETs, and a stall while the listing is wrong. If the store has also lost those known keys, the listing is still trusted.

## A trimmed log

An independent test of this fix, by a model, still lost a write in 3 of 3 runs. All earlier entries had been trimmed, so the known key was a deleted copy.
The recovery now creates its own known key: a seal under `copies/`, beyond all entries. That costs one PUT, and 16 bytes that stay for each rebuilt log.
`recovery_of_a_trimmed_log_trusts_no_empty_listing` fails without it.
