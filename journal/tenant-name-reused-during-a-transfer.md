# A tenant's name was reused during a backup or a restore

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** While `backup create` or `backup restore` ran, the tenant `acme` was deleted and created for another customer. The restore succeeded, and the new tenant's credential read the first one's volume.

**Cause.** [The time of creation identifies a tenant](restore-into-a-reused-tenant-name.md), but it was read while nothing tied the tenant to the volume.
A backup read it after all copies, and so stored the new tenant's time with the old one's volume. A restore compared it before all copies, and a draft without a reservation does not prevent its tenant's deletion.

**The rule.** A tenant cannot be deleted while it has a volume or a reservation. So a read of its record identifies a volume's tenant only if the volume or its reservation exists during that read.

| Option for a backup | Verdict |
|---|---|
| Read the tenants only before the copies | It misses a tenant that is created before the scan, and a reuse there. |
| Drop the volumes of each tenant whose time has changed | The repair of a lost record also changes the time, so it would drop live volumes. |
| Suspect only a time after the backup's start | A restore gives a tenant an earlier time. |
| Read each tenant's volumes again after the tenants | Correct, but one more read for every idle volume. |
| **Read the times before the scan too, and read a volume again only if its tenant's time is unknown or has changed** | Chosen. A volume that is still ready stays. A deleted one keeps only its role as a source of forks, and is a failure if it was named. An unreadable one is a failure. |

| Option for a restore | Verdict |
|---|---|
| Reserve the quota when the draft is created | A request at the quota would cancel a long restore after 5 s, and the time until the task starts stays open. |
| Put the expected time into the request for the reservation | It changes a message that a server of format version 4 may decide. |
| **Read the record between the reservation and the commit** | Chosen. The coordinator passes the time that it has accepted, or with which it creates the tenant. |

That time needs a new kind of task, which a server of format version 4 cannot decode. Until version 5 is active, the coordinator executes those tasks itself.

**What remains.** A backup that was written before this fix cannot be corrected. Two tenants of one name that are created within the same second have one identity.

**Tests.** `backup_lacks_a_deleted_volume_whose_tenants_name_is_reused_meanwhile`, `backup_fails_for_a_named_volume_whose_tenants_name_is_reused_meanwhile` and `restore_refuses_a_volume_whose_tenants_name_is_reused_meanwhile`.
`backup_keeps_a_volume_of_a_tenant_that_is_not_deleted` guards against the second option.

**Cost.** A backup lists and reads the tenants twice, and one of named volumes looks up each name once more. A restore reads the tenant's record once more for each volume. The formats of a location are unchanged.
