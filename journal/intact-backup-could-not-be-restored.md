# An intact backup could not be restored

**Found by** an independent test, by a model, in two ways.

| Trigger | Cause | Fix |
|---|---|---|
| A read-only location, and a corrupt index of a later backup | The restore reads that index for its revocations, and the proof of damage uploads the body. | A reader replaces nothing, so it needs no proof: it reads a record three times. It takes the revocations from the newest readable index. |
| One start of a server with the location as its store | Readers too refused a location with a cluster record. | Readers ignore that record, and a new cluster refuses a store with a catalog of backups. |

**Tests.** `readers_need_no_write_access_to_skip_or_name_a_corrupt_object`, `server_refuses_a_location_as_its_store_and_one_of_the_previous_release_prevents_no_restore`.
