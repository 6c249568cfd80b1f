# Unread writes of an incoming gateway replaced later writes of the source

**Found by** an independent test, by a model: the first three histories. The fourth was the known limit of [the previous fix](waiting-write-of-a-kernel-device.md).

| History | Cause |
|---|---|
| A write waits in the driver of a dead gateway. The source saves that block and detaches, and the gateway is resumed. | The gateway followed the detach before it had read the write, and that handover compares no times. The model forbade this step, but no code did. |
| A write arrives at a paused socket gateway, and its connection stays open. | It got the time at which it was read. |
| A write waits behind 128 stalled reads of a device. | It has no tag, so `inflight` omits it, and the device counted as free of writes. |
| The source is continued within 1 s of the write, and is then idle. | The owner tolerated 1 s, however exact the two times were. |

**Fix.** One rule replaces the times of single writes. The gateway knows for each client the last time at which it had no write, read or unread.

- A handover for a write carries the earliest of those times, so a new write of one connection cannot admit an old one of another.
- A handover without a write waits until every client has been without one after the source's end.
- A socket's client has no write while its socket is empty. A device has none while `inflight` has none and under half of its tags are used. One free tag would not do, since the kernel wakes the waiters in batches.
- The call also carries the time until the write was read. The owner tolerates only that, plus a thousandth of the write's age for the drift of the clocks, and at most 1 s.
  A migration's source has all its replies before the destination starts, so a running gateway needs no further tolerance.

`models/handover.pml` has no error in 454,938 states, and fails with the first history's step.

| Option | Verdict |
|---|---|
| After the handover, compare each write with the time in the answer | Not built. The source has lost its disk by then, and that time is too late by an eighth of the idle time and by any failover. |
| No tolerance at all | Not built. A device's time is up to 50 ms early, which exceeds the switchover of a small guest. |
| Refuse only a write that overlaps one of the source | Not built. The owner would record ranges on each write, and a database rewrites its last block at once after a migration. |

**What no rule can fix.** If the gateway does not run from t to t + d, "the source writes, then the destination" and the reverse give it the same observations. A rule must fail the guest in the first history, or lose the write in the second.
Only a third party that runs in that time could order them. The kernel dates neither the bytes of a stream socket nor a block request, and a second process stops with the gateway's control group or machine.
So the choice is only where to switch: the owner admits the write if the source's last one is within 1 s of t, and otherwise fails the guest. A shorter limit would fail a correct migration whenever a busy
destination delays its gateway, to protect a source that is continued after the guest has run elsewhere. `source_that_is_continued_at_once_keeps_its_write_beside_a_paused_gateway` is expected to fail.
This entry first claimed the same for a next owner, which was [wrong](tolerance-of-a-new-owner.md).

**Cost.** A source that still writes now keeps the volume, and the destination gets EIO, also if the handover would take under 1 s. So does a legitimate migration that completes over 1 s into a pause of a socket's gateway,
or into a backlog of one of its connections, if the source writes in that time. The handover after a detach takes one more call, and up to 50 ms for a device. Nothing changes after the handover.

**Tests.** `unread_write_of_an_open_connection_is_ordered_with_the_source`, `waiting_write_does_not_replace_the_write_of_a_source_that_is_continued_at_once`, and with the kernel's driver
`write_that_waits_in_the_driver_does_not_replace_a_write_of_a_detached_source` and `write_that_waits_for_a_tag_does_not_replace_a_later_write_of_the_source`.
In half of its draws, the simulator's round with two writing hosts sends the unconditional call of a gateway of format version 4, so that it still commits beside a writing source.
After a refusal it checks the source's content.
The new rule has no mutation, since under random failovers the remaining second would be reported too.

## Two mistakes in that fix

An independent test of it, by a model, found both without a fault.

| Mistake | Correction | Test |
|---|---|---|
| A healthy reader with 64 or more requests in flight kept a device from counting as free of writes, so a legitimate migration got EIO. | Withdrawn; see below. | `reads_that_use_all_tags_and_complete_do_not_prevent_the_handover` |
| A write before `DISC` had kept the tolerance of 1 s, since it has an exact check of its own. Its handover admitted another connection's write, which has none. | It has the same tolerance as any write. The earliest bound of all waiting writes alone would not do, since the first call may have been sent. A source that writes after it now keeps the volume. | `write_before_disc_does_not_admit_a_write_of_another_connection` |

**The withdrawn correction** let a sample with many used tags count later, once more requests than tags had completed and no write had appeared. Another independent test, by a model, showed that it lost a saved write:
with 900 slow readers and 128 tags, a write waited for seconds, and then replaced the source's later one, in two runs of two. The count of waiters has no bound, and the driver does not show it. A needless refusal is the smaller harm.
[A later entry](waiters-for-a-devices-tags.md) has the regression test of that loss, and a narrower correction.

## A forwarder of format version 4 after a refusal

Such a server drops the call's condition, so the owner cannot tell a refused call's copy from the next migration, and refused both for good. It now answers that it is unavailable for this call.
That is as safe, and the gateway repeats the call on the owner itself. A limit on the refusal's age was rejected, since a forwarder can hold a copy for a whole outage.
The test is `old_forwarder_does_not_fail_the_handover_after_a_refusal`.
