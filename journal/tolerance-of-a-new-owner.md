# A new owner let a waiting write replace a later write of the source

**Found by** reading, by a model, as the remainder of [the fix for unread writes](unread-writes-of-an-incoming-gateway.md), which had called it unfixable.

**How it showed.** A destination's write waited in a partition. The source saved that block 20 ms later, and the volume moved or failed over. The old write then took the volume.

**Cause.** A new owner tolerated 1 s, since its time of the source's write is too late by a message's transit, or by the time without an owner. That error can only cause a needless refusal.
So the tolerance paid for availability with a loss, and a more exact time does that without one.

| Option | Verdict |
|---|---|
| Only remove the tolerance | The manifest's time is late by two round trips to the store in each move, which exceeds a switchover. One delayed report would fail the guest too. |
| A tolerance of the report's round trip | It admits the write exactly when the order is unknown. |
| **No tolerance, and the least of several upper bounds** | Chosen. |

**Fix.** A new owner has the tolerance of the old one, which covers only the arrival of the destination's write.

- The old owner of a planned move sends the age with its request to acquire the volume. That needs no source, which may be paused, detached or of format version 4.
- The source reports the age in each heartbeat, and a refusal waits for three reports, within the first 30 s of the epoch.
- During a replay a report replaces the bound, since a new link can replay later writes. A replaced link's report is ignored.

`models/handover.pml` has no error in 630,722 states, and fails with the tolerance, and with the least bound during a replay.

**Cost.** Such a refusal takes up to 6 s longer, and a heartbeat has up to 10 more bytes. If the source is dead or detached, a time without an owner now refuses a correct migration once it exceeds the switchover, and not 1 s.

**Tests.** `source_that_is_continued_at_once_keeps_its_write_across_a_move`, `source_that_is_continued_at_once_keeps_its_write_across_a_failover` and `delayed_report_of_the_source_does_not_refuse_the_handover`.
