# A drain succeeded before the replica file was scanned

**Found by** an independent test of the replicated class, by a model. After a store outage, a power loss of all three
members and the loss of two disks, it drained the third server as soon as that had started. The drain succeeded, which
permits the deletion of the directory, and 1,200 flushed MiB were lost with it.

**Cause.** A server scans its replica file in the background, and reported no replicas until the scan had ended.

**Fix.** The statistics say that the scan is running. `drain` and SIGTERM count such a file as a replica, `status` shows
`scanning`, and the server offers no new replicas meanwhile.

**Test.** `drain_and_status_report_a_replica_file_that_is_not_scanned`.

**Cost.** During a scan, a drain or a stop takes up to 10 s longer, and the drain may have to be repeated. The API's
`ServerReplication` has the new field `is_scanning_disk`.
