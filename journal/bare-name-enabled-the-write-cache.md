# A moved connection to a bare name made a failover refuse snapshots

**Found by** an independent test, by a model.

**Symptom.** A volume moved with only a connection to `NAME`, and its new owner failed. Its snapshots were then refused for about 70 s, although such a connection has no unsaved write.

**Cause.** An acquisition enables the manifest's write cache for the connections that will follow the volume, so that they need no further CAS. The manifest did not say which of them are write-through.

**Fix.** From format version 5, each listed connection has `is_write_through`. A missing flag only enables the cache. A wrong one would be safe too, since a write-back session enables it before its first write.

**Test.** `snapshot_succeeds_after_a_failover_that_follows_the_move_of_a_bare_name`, which was an expected failure.

**Cost.** One field for each such connection, until the next owner's first change.
