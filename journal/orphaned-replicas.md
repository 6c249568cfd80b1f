# Replicas that blocked drains and failovers

**Found by** independent tests of the replica sets and of the operator's tools, by a model.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| Every `drain` failed after slow fsyncs. With 256 such replicas, no set formed. | A creation that timed out left a replica. Only a higher stored set version discards it, and none followed. | The owner stores an empty set with a higher version after each failed creation. | Three PUTs for each failure, at most once a second |
| Every `drain` failed after a bucket restore. | A replica whose log has no state was kept, since the state may be damaged. | If the bucket has no object of the log, and no state of its incarnation that needs it, the replica is discarded: at a drain, or once the file is half full and in use. | Until then it occupies its space. |
| After ENOSPC on both peers, a failover needed the dead owner's disk. | A failed write made a replica count as restarted. | It stops, but stays complete: its process knows what it has acknowledged, and a seal verifies each record. | None |

Discarding the replicas of unknown logs at the start was rejected: servers that are started with the wrong bucket would destroy
the only copies of saved writes.

A drain on the wrong bucket [still did](drain-on-the-wrong-bucket.md).

**Tests:** `crates/server/tests/cluster/replicated_commits/replica_disks.rs`, all of which failed before the fix, and
`replica_of_an_unknown_log_is_discarded_once_its_space_is_needed`.
