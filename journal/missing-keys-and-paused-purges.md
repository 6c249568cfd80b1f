# Four gaps around missing and destroyed keys

**Found by** an independent test of encryption on real processes, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway lost its acknowledged, unflushed writes, and its mount. | Its volume's owner lacked the master key, and refused it. That counted as the gateway's absence, so the attachment expired. | Only time with the key counts, like only time under the lease. |
| A snapshot was still readable after a purge had reported its data as unreadable. | A purge skips a server that has been taken over. A paused one then rejoined, and its reader of the snapshot kept the key. A pause that began just before the purge hid this, since the revocation waited in the server's socket. | After it has rejoined, a server reads the records of all keys in its memory. |
| `check` passed for a volume that could never be read again. | It needs no key, so it did not read the key's records. | It reads them, which costs two GETs for each encrypted volume. |
| A planned move closed a plain connection. | Its target lacked the master key. | The target loads the key before the release, and refuses the move without the master key. That adds one round trip before the pause. |

A lease for each read of an encrypted snapshot would also stop a server that never rejoins. It was not built, since cached reads of all such snapshots would then stall in a store outage.
A move is not refused for lost key records: they affect all servers alike, so no server could be drained.

The tests are in `crates/server/tests/cluster/encryption.rs`.
