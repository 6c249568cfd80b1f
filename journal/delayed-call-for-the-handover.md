# A delayed call for the handover displaced a continued source

**Found by** reading, by a model. [An earlier entry](waiting-write-of-a-kernel-device.md) had noted it as a limit, but the manual promised otherwise, and no known issue listed it.

**How it showed.** In virtual time, a partition held the call after it had been sent. The source saved the block meanwhile. When TCP delivered the call, the old write took the volume and replaced that block.

**Cause.** The call carried the write's age at its sending, so its transit made the write look newer, by the length of the partition. A forwarder's pooled connection accepts a call also after the partition has begun.

| Option | Verdict |
|---|---|
| Count from the server's greeting | It covers only the first hop. |
| The owner reads the forwarder's clock | It covers only the second. |
| The owner requires two calls | Both can be old. |
| **The call returns a sample of the owner's clock** | Chosen. |

**Fix.** The owner answers a write's first call with its clock's time. The gateway repeats the call with that time and its own at the receipt, which gives a lower bound for the arrival that no delay can raise.
The age still gives the upper bound. If the source's last write lies between the two, the owner asks for a new sample, so a delay neither admits nor refuses a write. The tolerance for drift grows with the write's age at the sample, which ends that loop on a slow path.
It first grew with the age of the call, so the wait of 30 s for a paused source's report admitted a write that was 20 ms older than the source's.
The gateway keeps the samples of 8 owners, since a replaced one can answer first. Servers of format version 4 ignore the field, and their gateways send no trigger.

**Open.** That tolerance is itself a window for the loss, of 60 ms after a partition of a minute, and a new sample widens it during a long wait. Two clocks that have had no contact cannot order the writes more exactly than
their drift, so a smaller allowance only narrows the window, and refuses correct migrations instead. `source_that_is_continued_at_once_keeps_its_write_in_a_long_partition` is expected to fail.

**Cost.** One more call to the owner, without a request to the store, before a migration's first write.

**Test.** `call_that_a_partition_delays_does_not_displace_a_continued_source` starts a partition at each 100 µs of a direct and of a forwarded call.
