# Disabled I/O statistics hid a waiting write

Partly superseded by [the rule for an unknown age](write-of-unknown-age.md) and [the samples of the socket](enabled-iostats-hid-a-waiting-write.md).

**Found by** an independent test, by a model.

**How it showed.** On Linux 6.1, an incoming device with `queue/iostats` at 0 had a write behind 140 stalled reads. After the partition that write replaced a block that the source had saved 5 s after it.

**Cause.** `inflight` is then always `0 0`, so the device [counted as free of writes](waiters-for-a-devices-tags.md), and the write as arrived when the gateway read it.

| Option | Verdict |
|---|---|
| The gateway enables `iostats` | Earlier requests stay uncounted, and a change of a queue attribute [can wait for the device's requests](queue-attribute-deadlocked-a-gateway.md). |
| The gateway's own count of requests | It omits those in the socket, as after a pause. |
| **Any value but 1 counts as a possible write** | Chosen. |

**Cost.** A host that disables `iostats` before the source's last write fails a correct migration to a kernel device. `disabled_iostats_do_not_prevent_the_handover` is expected to fail.

**Open.** By reading, requests that were queued at 0 stay uncounted if the operator sets 1 while they stall. That has no test.

**Test.** `write_behind_many_slow_reads_does_not_replace_a_later_write_of_the_source_without_iostats`.
