# A deleted tenant's credentials covered a new tenant of that name

**Found** by reading, by a model. The manual told operators to revoke them.

**How it showed.** After `tenant delete acme` and `tenant create acme`, the first tenant's token and certificate could read and write the second one's volumes.

**Cause.** A credential is issued without a call to the cluster, so it can only name its tenant.

| Option | Verdict |
|---|---|
| An identifier of the tenant in each credential | Not built: the authority would need the cluster, and no existing credential has one. |
| Never reuse a name | Not built: it breaks every program that deletes and creates a tenant again. |
| Compare the time of issue with the tenant's record in each request | Not built: each handshake would need that record's shard, and no open connection would close. |
| **Revoke by the time of issue** | Chosen. |

**Fix.** A tenant's credential now has its time of issue; one without counts as the oldest. Before `tenant create` replaces a deleted tenant's record, it adds an entry to
the revoked names that stands for all earlier credentials of that tenant. The entry has the syntax of a name. So it needs no format version, closes open connections,
and survives a restored bucket as any revocation does.

**Test.** `credentials_of_a_deleted_tenant_do_not_cover_a_new_tenant_of_that_name`.

**Cost.** Such a creation waits 2.5 s, for the other servers to read the settings. Each reused name takes one of the 10,000 revoked names. An authority whose clock is behind
issues revoked credentials for as long; the error names the cause. So it does for a credential of the previous release, which
an independent test, by a model, had shown to be refused with a false one. Servers of the previous release ignore the entry.

**Volumes.** A grant by name still covers a new volume of that name. That is its purpose: a prefix such as `team-a-*` exists to cover volumes that are created later,
and a host's credential has to survive the replacement of its volume. Customers that must not share names need tenants.

**The deletion revokes too.** At first only the creation did. An independent test, by a model, showed that it then depends on the deleted tenant's record, which the store can
lose and no backup has (`credentials_of_a_deleted_tenant_stay_revoked_after_the_loss_of_its_record`). Each server reads the revoked names every 2 s, so deletions stop
adding to them at 1,000. Beyond that, and for a deletion by the previous release, the record remains the only evidence.
The first form of that had no wait, and the second server still admitted the old credential directly after the creation. So each creation of a name with a revocation waits.
A restore omits the revocations of tenants that exist, which another cluster's deletion must not lock out (`restore_adds_no_revocation_of_an_existing_tenant`).

**A restore dropped the revocation.** Another independent test, by a model, restored a backup into a cluster that already had the tenant. The restore spared every existing tenant, so the first
customer's credential read the second one's restored volume. It now spares only the tenants that have no volume in the backup. The test is `restore_adds_the_revocation_of_an_existing_tenant_whose_volumes_it_has`.

**That rule was too wide.** A third independent test, by a model, restored one volume without a tenant, and so revoked the credentials of the target's own tenant of a reused name. `read_settings` took the tenants
of the whole backup. It now takes those of the volumes that the restore creates, which also omits a selected volume whose name is taken (`restore_without_a_volume_of_an_existing_tenant_does_not_revoke_it`).
An error in the read of a local tenant's record also counted as its absence, and added the revocation.

If the restored volume belongs to that tenant, a credential has only a name and a time, so the deleted customer's cannot be told from the local tenant's.

| Option | Verdict |
|---|---|
| Add the revocation | It locks running hosts out. It stays the rule for a local tenant that was created after the revocation, as in a disaster recovery. |
| Omit it | The deleted customer can read the restored volume. |
| **Refuse the restore before any change, and name the entry** | Chosen for an older local tenant. It costs one command (`restore_into_a_tenant_that_precedes_its_revocation_is_refused`). |

**Beyond 1,000 revoked names** only the record showed that a name had been used, so its loss or a restore from a backup let the old credentials cover the next tenant.

| Option | Verdict |
|---|---|
| No cap | Each server reads the names every 2 s, and at 10,000 no credential could be revoked. |
| A fixed number of entries, each for the names with one hash | With many deletions, each new tenant would take a revoked name. |
| **An empty marker with the time of the deletion** | Chosen. Only a creation of that name reads it, and then revokes until that time. |

A backup has the markers and the deleted records, and a restore creates a marker for each name without a local record. That costs one LIST in a creation and in a backup. The loss of both objects remains undetected, and so does that of a record
which the previous release has deleted. The tests are `deleted_tenant_stays_revoked_among_1000_revoked_names_after_the_loss_of_its_record` and `restored_clusters_keep_the_time_of_a_tenants_deletion`.
