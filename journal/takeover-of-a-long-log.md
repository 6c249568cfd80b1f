# The takeover of a long log exceeded the memory limit

**Found by** an independent test, by a model. One volume's segment PUTs failed for 170 s beside 160 busy volumes, so the log was not trimmed. After a SIGKILL, the idle successor
went from 55 to 688 MiB, with a limit of 512.

**Cause.** A successor decoded every record of the log, about 350,000 with 16 scattered blocks each, although checkpoints covered most of them. A decoded extent takes a
vector of its own. The reclamation read a second copy, only to list the volumes, and 128 indexes were in flight at once, whatever their size.

| Option | Verdict |
|---|---|
| Keep only the records that the waiting acquisitions need | A successor learns of its volumes over some hundred milliseconds, 64 at a time, so it would read a long log three times or more. |
| Always read the manifests first | Ten successors would each send a GET for every volume of every lost log, when the store is [busiest](loss-of-many-neighbours.md). A manifest on a failed shard would stall the others. |
| **Pack each record, and read the manifests only for a long log, beside its entries** | Chosen, and the only one built. |

**Fix.** A record's layout stays encoded until its volume replays it. Once a log has yielded 8 MiB of such records, its reader fetches the manifest of each volume with over 4 KiB,
and drops what that covers. It never waits for a manifest. Long indexes share a budget of 16 MiB, and the reclamation keeps no record.

A replay whose manifest covers less than the one that the reader saw would lack records. It fails with a retryable error, and never as damage, since `volume recover` would then discard readable writes.

| Release build, one run each | Before | After |
|---|---|---|
| Commits before the kill | 344,000 | 350,000 |
| Peak RSS of the successor | 688 MiB | 259 MiB |
| Takeover | 3.3 s | 2.9 s |

**Cost.** A log with over about 40,000 records costs each successor one read of each busy volume's manifest. A successor still holds the uncovered records of the other successors' volumes, for 3 s.

**Tests.** `crates/log/tests/long_log.rs`.
