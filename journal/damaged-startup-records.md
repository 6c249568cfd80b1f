# A damaged `store/` record kept every server from starting

**Found by** independent tests of the operator's tools and of the core, by models.

**How it showed.** With `store/identity` lost, or `store/layout` or `store/lineage` corrupt, `check` passed and no server
started. One wrong GET body for an intact record also ended a start.

**Cause.** A lost identity was replaced by a random one, which contradicted the layout for ever. A record was decoded from one
response, and any failure was final.

**Fix.** The records are read with [proof of damage](wrong-bodies-for-intact-records.md), up to 8 times. A start then repairs:

| Record | From | Condition |
|---|---|---|
| Identity | That shard's layout | All other identities match; if several are lost, the names do too |
| Layout | The identities | Another shard has an equal layout, or the only shard has no lineage |
| Lineage | The other shards | `--store-confirmation`, as for a lost one, since the shard may be from another copy |

The condition on the layout also refuses one shard of several that has lost its layout and is configured alone.

**Tests.** `start_repairs_a_damaged_identity_or_layout`, `confirmation_repairs_a_corrupt_lineage` and
`start_tolerates_transient_wrong_bodies_of_its_records`.

**Cost.** One more round trip at a start. A replaced layout has the newest format version, so it ends the option of a rollback.
`check` still reads none of these records. A wrong body in the start-up test of the store still fails the start, by design.
