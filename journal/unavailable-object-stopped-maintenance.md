# One unavailable object stopped the maintenance of other volumes

**Found by** an independent test, by a model. The partition of the index and the lost manifest were found by reading.

**How it showed.** While the store failed the GETs of one manifest, half of 20 new volumes got no scheduled snapshot. While it failed the PUTs of one,
`gc` and `snapshot run-schedules` never ended. `run-schedules` also reported success for a volume whose manifest was lost.

**Cause.** Store requests retry for ever by default. The loop of the listings awaited the sample of another server's share, the sweeps, and each partition of the
index. Jobs read through a view with limited retries, but edited through the unlimited one. And a missing manifest was taken for an unfinished creation.

**Fix.**
- The sample and the sweeps run beside the listings.
- A page of the index and the read of a visit time out after 30 s. A limit on retries would not do, since an outage of any shard suspends it. The other partitions are still listed.
- All edits of ownerless volumes by maintenance have limited retries. A compare-and-swap that is given up may still apply, which each of these edits permits.
- `run-schedules` distinguishes a lost manifest as `volume list` does.

**Tests.** `unavailable_manifest_stops_no_schedule_of_another_volume`, `unavailable_partition_of_the_index_stops_no_schedule_of_another_volume`,
`jobs_name_a_volume_whose_manifest_cannot_be_written` and `run_of_the_schedules_names_a_volume_whose_manifest_is_lost`.
