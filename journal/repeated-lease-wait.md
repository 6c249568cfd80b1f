# Late acquisitions waited for an expired lease again

Superseded by [Confirming replies with peers](peer-confirmations.md).

**Found by** an independent test, by a model. With a lease of 10 s and 256 unattached volumes, connections waited for another lease
5 s after it had expired.

**Cause.** After an early takeover, the rest of the lease counts from a server's read of the closed state. The server kept that deadline
with the log's records, for 3 s. So each batch of 64 recoveries started a new wait.

**Fix.** A server keeps the first deadline of its last 1,024 closed logs. No rule changes: in `models/early-takeover.pml`, a taker's timer
already starts only at its first read. A server that has never read the state still waits once, since it shares no clock with the others.

**Test.** `late_acquisition_does_not_wait_for_the_lease_again`. **Cost.** 24 KiB of memory.
