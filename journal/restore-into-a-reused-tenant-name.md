# A restore gave a deleted tenant's volume to the next tenant of that name

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a backup, the tenant `acme` and its volume were deleted, and another `acme` was created. `backup restore` succeeded, and the new tenant's credential read the first one's data.

**Cause.** A restore matches tenants by name.

| Option | Verdict |
|---|---|
| An identifier of each tenant in the index | Not built: existing tenants and backups have none. |
| Refuse if the name has a [revocation](credentials-of-a-deleted-tenant.md) from after the backup's start | It also refuses the repetition of an interrupted restore, which finds the tenant that it has created. |
| **The same, unless the tenant is older than the backup; a restore dates its tenants before the backup** | Chosen. |

**Fix.** The restore is refused before any change, and names the revocation. `settings set --reinstate` of it declares that both tenants are one customer. A cluster without credentials has no revocation, and needs none.

**Test.** `restore_into_a_tenant_that_has_reused_the_name_is_refused`.

**Cost.** One more read of the settings. If a restore has brought a deleted tenant back, a later restore from an older backup is refused too, until that command.
