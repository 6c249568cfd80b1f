# A read of a permanently refused object never ended

Found by a model's reading of the code. `read_of_a_permanently_refused_object_fails` shows it.

Store errors, 403 included, must stall I/O without an error, since EIO shuts a filesystem down. Take two histories in which
the store answers 403 for one segment and serves everything else. In the first, an operator repairs the bucket policy or
the KMS key at time T. In the second, nobody does. Until T the server sees the same responses, the first history
forbids an error, and T has no bound. So no timeout keeps the promise, and neither does a rule on error codes: an archived
object can be restored too.

The read therefore kept stalling, and the log named the key. It no longer
[stalls other volumes](shared-budgets.md).

## It also delayed its volume's other reads
`refused_object_stalls_only_the_requests_that_need_it` showed that. Each waiting read sent its own GET, and held a part of the volume's fetch
budget during 3 s of retries, so 500 of them delayed a read of another object by seconds.

The cache now remembers a rejected object. One read probes it, and the others wait without a permit. The test also runs writes,
snapshots, moves and a shutdown beside those reads. The cost is one lookup for each GET. The waiting reads still hold
the memory of their replies, up to their volume's share.

## A timeout after all

The argument above still holds: no timeout can tell the two histories apart. But a gateway used to end such a read after 5 minutes, by failing
the whole mount. Once its [stall timeout became a day](day-long-stall-timeout.md), that read would have hung for a day.

A read now fails with EIO after five intervals of 60 s, each of which began with a successful GET of the manifest of the volume that wrote the segment. A rejection of the
credentials, the bucket or its key also fails that GET, so those still only stall. The last interval separates the last control read from the
rejection that counts. Otherwise a repair between a rejection and the control read would fail the read.

The first version read the manifest of the client's own volume. An independent test, by a model, showed that this fails for a fork, whose
source can be on another shard: while that whole shard rejected requests, the fork's reads got EIO. The control read now goes to the
segment's shard. A read of a refused log entry has no such control, so it still waits, as does one whose source has no manifest any more.

**Cost:** a plain client now gets EIO for an object whose access is restored after more than 5 minutes. A write of a part of such a block, and a
block status, still wait. `refused_objects.rs` has these cases.
