# A replaced owner returned a stale write-loss reading

**Found by** the simulator (seeds 109, 355, 577 and 2532 at `b9b88ea`): a snapshot or fork that
began after a failover was refused with "may have lost unflushed writes".

**Cause.** `read_write_loss` asks the owner for the age of the last loss, and the router prefers a
locally open volume. A replaced owner that had not yet detected its fencing answered with its own,
earlier loss. The guard then found another loss in the manifest, and refused the request.

**Fix.** A reading whose loss differs from the manifest's fails with `Unavailable`, and the client
retries. The guard and the workload's model are unchanged.

**Cost.** Retries, until the client reaches another server or the replaced owner rejoins.

**Test.** The simulator's check of permitted refusals. There is no dedicated regression test.
