# A late resume corrupted ext4

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** A gateway was killed in an outage that exceeded its stall timeout, and was then resumed under the mounted filesystem. Every later
`fsync` succeeded. After a remount, 32 to 50 of 50 files that had been saved before the outage were gone.
A change that let the unit retry a resume had made this automatic, but a late manual resume had always done the same.

**Cause.** After its reconnect timeout the driver fails requests, yet it still accepts a new socket. A failed write-back of journaled metadata does not
abort ext4's journal, so the filesystem continued on stale blocks. The manual required a resume within the stall timeout, and nothing enforced that.
A running gateway had the same mistake when it replaced a socket that the driver had closed, which with `--no-resume` took a stall of only 5 s.

**Fix.** A writable device gets no new socket once that timeout may have passed. A gateway renews a deadline in its state directory twice a second.
A later resume saves the retained writes, and disconnects the device. A running gateway polls its socket for the time of the close. A resume also passes
its own stall timeout to the driver, which used to keep that of the first command.

**Rejected on paper.** A probing read would spare an idle device, but the timeout can pass between the probe and the new socket.

**Tests.** The first three in `attach/late_reconnection.rs` fail without the fix.

**Cost.** After the stall timeout, even a device that has been idle must be mounted again. Each gateway of a device wakes six more times a second.

## Further cases
An independent test of this fix, by a model, confirmed it in 6 of 6 runs, and found three more.

| Case | Result | Test |
|---|---|---|
| A reload that was pending at the stall timeout executed the new program after the EIO replies. 32 of 1,000 saved files were lost. | A failure now cancels the reload. | `pending_reload_does_not_revive_a_failed_gateway` |
| A kill in the 0.3 s between a gateway's failure and its disconnect let a resume revive the device. All files were lost. | A failure now ends the deadline. | `resume_does_not_revive_the_device_that_a_failed_gateway_has_left` |
| A gateway is paused beyond its stall timeout, killed, and resumed at once. Its healthy device is disconnected. So is one whose gateway an earlier release has replaced by a reload. | An open regression: nothing records the time of the death. A second process could; there was no time to build it. The fix stays, since the earlier bug lost data. | `gateway_that_is_killed_after_a_long_pause_is_resumed`, expected to fail |

Models that worked on those fixes noted three more windows.

| Case | Fix | Test |
|---|---|---|
| The driver closed the socket of a stalled gateway, which kept renewing its deadline until it was killed. A resume then revived a device that had failed a request. | The deadline is renewed only while the socket is open. | `resume_deadline_counts_from_the_drivers_close_of_the_socket` fails without it. |
| The task that ended the deadline was woken together with the one that sends the EIO replies, so a kill could fall between them. It was never seen. | A callback ends the deadline before the first request fails. | `failure_callback_precedes_the_first_failed_request` checks that order. |
| After a slow reload, the new program replaced a closed socket, however long ago the driver had closed it. | The deadline also applies to a closed inherited socket. | `reload_does_not_replace_a_socket_that_has_been_closed_for_the_stall_timeout` fails without it. |

## The kill after a long pause

A second attempt, on paper, found no sound rule, so `gateway_that_is_killed_after_a_long_pause_is_resumed` is still expected to fail. With the default stall timeout it takes a pause of 24 hours, and a wrong rule corrupts ext4.

| Evidence | Defect |
|---|---|
| The time of the death, from a second process or a System V semaphore with `SEM_UNDO` | It is not the time of the socket's close. The driver closes the socket of a paused gateway when a signal interrupts a blocked send. |
| A second process that polls the socket | A freeze of the control group stops it too, and systemd kills it with the unit. |
| The device's counts of completed requests, which include failed ones, against those at the last renewal | It is sound only for a device that was idle from that renewal on, and `iostats` can turn the counts off. |
| Those counts against an exact count of the gateway's replies | A reply that the kill has lost, or the kernel's own flushes, can cancel out a failed write. |
| A probing read that waits for the new socket, since the driver fails all requests at once after the first timeout | Nothing shows that the read has reached the driver before the socket. |
| The driver's messages in the kernel's log | They are rate-limited, so a missing one proves nothing. |
