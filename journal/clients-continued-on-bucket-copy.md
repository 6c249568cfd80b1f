# Clients continued on a restored or cloned bucket

**Found by** the analysis of [bucket copies](bucket-copies.md), and reproduced by an independent test, by a model.

**Symptom.** After a restore, a token reached content without its saved write. A gateway continued on a clone at its server's address.
By the code, a clone could also forward writes to a running server of 0.1.0 of the original.

**Cause.** A copy holds the same bytes as a bucket whose servers were only stopped, and a token must survive that stop.

| Option | Result |
|---|---|
| New tokens whenever all servers have stopped | Rejected: a restart of a single server would end every mount. |
| A witness in the cache directory | Rejected: a clone and a wiped server have none. |
| The store's URL | Rejected: a restore keeps it. |
| **An object's modification time** | Chosen. No S3 request can set it. |

**Fix.** Each start creates a marker, and records its `Last-Modified`. A start that finds another time replaces all tokens, marks each
`NAME` as having an unknown client, and records the existing logs as the original's. A caller that names such a log is refused, and
its server gets no call. The record changes last, so a crash repeats the work.

A false detection would end healthy mounts. So the time must be stable, must differ from that of an object that is created a second
later (the released emulator reports its start time for all), and no member may be renewing its lease.

**Tests.** `bucket_copies` in the end-to-end tests. The simulated store has no modification times. No test has a clone beside a server of 0.1.0.

**Cost.** Six store round trips at each start. A server exits no sooner than a second after it, the resolution of the times: the first version missed an immediate copy.
The first start on a copy takes a second more, and four requests for each volume.
Every `NAME` then needs `volume reset-export`, and a migration of the bucket ends all mounts. The emulator stores a time for each object.

**Later changes.** The fix [took healthy buckets for copies](false-bucket-copies.md), and
[missed new names and disk images](undetected-bucket-restores.md).
