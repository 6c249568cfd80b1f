# A recount forgot a volume whose entry in the tenant's index was lost

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The store lost one `tenant-index/` object. `check` succeeded, and `volume list --tenant` was empty while `tenant delete` reported one volume.
After the manual's `tenant set --recount` the deletion succeeded, and the name's next customer read that volume.

**Cause.** The tenant's index was the count's only source, also in the repair of a lost record. `check` ignored that index.

| Option | Verdict |
|---|---|
| Only let `check` report the entry | Nothing makes an operator run it before a recount. |
| Refuse a recount that lowers the count | That is its purpose. |
| Read all manifests during the count | The count is repeated whenever the tenant's own requests supersede it. |
| **Before the count, read the manifests of the volumes that are in no tenant's index, and replace the lost entries** | Chosen, and `check` reports a lost entry of a tenant or a label. |

A damaged manifest among those is skipped. It does not say its tenant, and would otherwise block the counts of all tenants.

**What remains** takes two lost objects: the entry, and the volume's manifest or its entry in the main index. A tenant that has lost its record and its whole index looks like a new one, and a scan in each `tenant create` was not chosen.
`repair_counts_the_volumes_of_a_tenant_that_has_lost_its_record_and_its_whole_index` is expected to fail.

**Tests.** `count_includes_a_volume_whose_tenant_index_entry_is_lost` and `check_names_a_lost_tenant_index_entry_until_gc_replaces_it`.

**Cost.** A count lists both indexes, and reads the manifest of each volume without a tenant, 200 at a time. By calculation, at 50 ms a read, 100,000 such volumes take 25 s, so several times as many exceed the client's timeout.
An independent test, by a model, measured 11 s and 80,000 GETs for 40,000 such volumes at 20 ms. The CLI's retries started three overlapping scans, and took 29 to 50 s of its 60.
It also showed a new bug: a count times out while the store fails the reads of one such manifest. The fix stays, since skipping that manifest could again give a volume to another customer.
A new tenant costs one more LIST, and `check` one GET for each entry.
