# A damaged manifest locked out limited credentials, and revealed another tenant's key

**Found by** an independent test, by a model.

**How it showed.** After a template's manifest was lost, a gateway with a tenant's credential could no longer reconnect to its snapshot, although plain NBD could.
A tenant's `snapshot holds` of another tenant's damaged volume printed the key of that manifest.

**Cause.** Both checks needed the manifest to learn the volume's tenant, and returned its error.

**Fix.** A gateway's call is authorized by the copy of the snapshots if the manifest is damaged. `snapshot holds` then asks the index of the caller's own tenant.
The manifest that a forced deletion leaves has no tenant and no content, so a tenant's gateway may now learn from it that its volume is deleted.

**Test.** `lost_manifests_neither_hide_a_tenants_snapshots_nor_reveal_another_tenants_keys`.
