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

**Cost.** One more round trip at a start.
`check` still reads none of these records.

## Later finds
All are from independent tests, by models.

**A repair ended the rollback of an upgrade.** It wrote the newest frame version, as for a new cluster. The older release then refused to
start, and beside 0.1.0 the new format became active at once. A repair now takes the newest version of the surviving records and of
`cluster/record`. The first alone would admit 0.1.0 after an upgrade, since an identity keeps its first version. That costs one GET for each shard
at a repair or a first start. The tests are `repair_of_a_start_up_record_keeps_the_rollback` and
`repair_of_the_layout_after_an_upgrade_admits_no_earlier_release`.

**One wrong body in the start-up test failed the start** as "unsafe". A body that no PUT has sent is now read up to 8 times. A stale or
missing one still fails at once (`start_tolerates_only_transient_wrong_bodies_of_its_probes`).

**So did one falsely empty LIST**, although the server tolerates those later. An empty page is now listed up to 8 times. A partial or
misordered one still fails at once (`start_tolerates_transient_empty_listings`).
