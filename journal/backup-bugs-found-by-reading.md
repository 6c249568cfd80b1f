# Four bugs of backups that were found by reading

**Found by** an independent review of the code, by a model.

| Bug | Fix | Test |
|---|---|---|
| A backup left out the quotas of a tenant whose record was damaged, and a restore then gave it none. | The tenant is named like a failed volume. | `backup_names_a_tenant_whose_quotas_are_unreadable` |
| A restore's temporary volumes have no tenant, so `--template '*'` let any tenant read the source of another's forks. | Grants treat them as a foreign tenant's. Giving them the real tenant is impossible, since a backup does not store that of a deleted volume. | `temporary_volume_of_a_restore_is_no_template` |
| A server whose variables gave the location another endpoint wrote its copies there, and the backup completed. | The coordinator checks each new record and its packs through its own client, at one GET for each changed volume. An identifier of the location in the task would not cover the servers of format version 4. | `backup_names_the_volumes_that_a_server_has_copied_to_another_bucket` |
| `prune --dry-run` wrote to an empty location. | It opens the location as a reader. | `dry_run_writes_nothing_to_an_empty_location` |
