# A kernel device's waiting write replaced a later write of the source

**Found by** reading, by a model, as the remainder of [the abandoned write of an incoming gateway](abandoned-write-of-an-incoming-gateway.md).

**How it showed.** The destination's device had a write, the source was continued and saved the same block, and the old write then took the volume. The owner compared the write's age with the source's last write after an
idle second, and four histories defeated that:

| History | Why |
|---|---|
| The owner changes after the source's write. | The time was only in the owner's memory. |
| The write arrives while the gateway is dead, or under 2 s before its kill. | It got the time of the resume. |
| The write arrives while the gateway is paused. | It got the time at which it was read. No list had this case. |
| The source is continued within 1 s, and is never idle for 1 s again. | No write counted. Nor was this one listed. |

**Clocks are necessary.** Let the incoming gateway be cut off from a time before both writes. "The source writes, then the destination" must succeed, and the reverse order must not. No message separates them,
so a rule without clocks must refuse both, and would fail each migration whose switchover meets a partition or a failover.

| Option | Verdict |
|---|---|
| Require the source's write number that the gateway has seen | That rule without clocks. An idle link also has progress only every 2 s. |
| A new owner refuses each write that is older than its epoch | One failover at the switchover would fail the guest. |
| The time of the source's last write in the manifest, by the store's `Date` | Two readings of 1 s resolution exceed the tolerance, and a crash loses the writes since the checkpoint. |
| The device's `io_ticks`, for the age of a request | It includes reads, and the driver does not count a request that waits for a socket. |
| **Ages that travel with the volume, and a lower bound for the arrival** | Chosen, and the only one built. |

**Fix.** The owner refuses the handover if any write of the source is over 1 s later than the waiting write. Each error of either time leads to a refusal, except for the call's own transit.

- Each manifest commit stores the age of the last write. After a crash that is stale, but the handover then waits for the source's replay, whose first command reports the age.
- The source keeps that time in a spare word of its ring, so a resume knows it. If a full state directory has taken that word, the resume reports its own start.
- While a device waits for a handover, its gateway reads `inflight` every 50 ms, and keeps the last time without a write in the same word. That time is the write's arrival.
- The stored age omits the time without an owner. A gateway that had seen the source's detach before its write says so in the call, or a failover after a deferred handover would refuse it.

`models/handover.pml` has no error in 454,938 states, and fails without the report, without the stored age, and with the time of the read as the arrival.

**Cost.** Each write of a gateway reads the clock once in the gateway and once in the owner. An incoming device is ready 0.2 s later. A manifest has about 35 more bytes.
A source that keeps writing now wins against a handover that takes over 1 s. Two legitimate migrations are refused, since their order is unknown: one that completes while the destination's gateway is dead or paused, and
one whose source has detached or died unseen, while the volume then has no owner for over 1 s. The guest gets EIO, and the volume has all acknowledged writes.

**Limits.** The tolerance of 1 s has since been [narrowed](unread-writes-of-an-incoming-gateway.md). A source whose write fell into the transit of an accepted call still lost, until [a later fix](delayed-call-for-the-handover.md). A source of format version 4 sends no report.

**Tests.** `waiting_write_is_ordered_with_the_source_across_a_change_of_the_owner`, `waiting_write_does_not_take_the_volume_from_a_source_that_was_never_idle`, `write_after_a_deferred_handover_takes_over_during_a_failover`,
and with the kernel's driver `write_that_waits_in_the_driver_does_not_replace_a_later_write_of_the_source` and `resumed_device_takes_over_after_writes_of_the_source_during_its_absence`.
