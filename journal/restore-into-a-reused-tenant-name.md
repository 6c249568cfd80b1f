# A restore gave a deleted tenant's volume to the next tenant of that name

**Found by** an independent test of the operator's tools, by a model. A second one broke the first fix in four ways.

**How it showed.** After a backup, the tenant `acme` and its volume were deleted, and another `acme` was created. `backup restore` succeeded, and the new tenant's credential read the first one's data.

**Cause.** A restore matched tenants by name.

| Option | Verdict |
|---|---|
| Refuse if the name has a [revocation](credentials-of-a-deleted-tenant.md) from after the backup's start | It also refuses the repetition of an interrupted restore, which finds the tenant that it has created. |
| The same, unless the tenant is older than the backup; a restore dates its tenants before the backup; `--reinstate` of the revocation overrides | The first fix. It failed, see below. The override also made old credentials valid again. |
| A random identifier of each tenant | Not built: existing tenants have none, and a server of format version 4 would drop it from the record. |
| **The time of creation is the identity. A backup stores it, and a restore keeps it.** | Chosen. Every existing tenant has one. |

**How the first fix failed.** The previous release leaves no revocation when it reuses a name. A tenant that one restore had backdated passed for the tenant of every later backup, in the same cluster and in a new one.
And a restore created a deleted tenant again without revoking its credentials.

**Fix.** The restore is refused before any change if the times differ. Another cluster's own tenant is accepted unless a revocation follows the earlier time, since the manual permits creating the tenant before a restore.
At first the revocation had to lie between both times. A third independent test, by a model, showed that a later deletion replaces that one.
A refusal needs an override that exists without a revocation, because the repair of a lost record also changes the time: that is `--merge-tenant`. A restore that creates a tenant whose name was deleted since the backup revokes first.

**What remains.** Two backups of the previous release that a new cluster restores have neither a time nor a revocation, so nothing shows that they are of two customers.
Another cluster's unrelated tenant also still gets the volumes. A refusal of every differing time would end both, and was not chosen: it breaks each program that creates its tenants and then restores, or that
copies a customer's volume between two clusters. `restore_into_an_unrelated_tenant_of_another_cluster_is_refused` is expected to fail.

**Tests.** `restore_into_a_tenant_that_has_reused_the_name_is_refused`, `restores_of_two_customers_with_one_tenant_name_are_not_merged` and `restore_of_a_deleted_tenant_revokes_the_credentials_that_were_issued_meanwhile`.

**Cost.** A restore with tenants lists the deletion markers once. One that revokes waits 2.5 s for the other servers.
