# What a resume must prove

## A device that has failed a request
An independent test, by a model, sent SIGTERM to a gateway, stopped the store just before the last flush, killed the gateway 40 s later, and ran the same
command again. ext4 lost 20 of 20 synced files.

A detach answers new requests with EIO. The kernel's write-back of journaled metadata failed in that time. After the resume the device worked again,
so the unmount marked the journal as clean, and the metadata was lost. The resume deadline ended when the gateway *failed*, but a detach
was not counted as a failure.

| Option | Result |
|---|---|
| End the deadline in the command, before it calls the detach | It fixes this caller, and leaves the next one to remember it. |
| Hold requests during a detach instead of failing them | The device would stay resumable, but the unmount and the disconnect would wait for the outage. |
| **One function starts every state in which the queue fails requests, and first runs the callback that records "not resumable"** | Chosen. |

Reading that code showed two more weaknesses, which no test had hit. The record was written by opening a file, which can fail; the file now stays
open. A missing file counted as resumable; it now counts as passed.

Variants of that test ran once each, before and after the fix. With an owner that was killed during the outage, the old program lost 20 of 20 files, and the new one
none. With a partition of the gateway, and with XFS, neither lost a file, so those runs do not show that the variants reach the bug.

## The deadline stays
The rule does not replace the deadline, because the driver also fails requests, once its socket has been closed for the stall timeout. No process is
alive to record that. So a gateway that is paused for longer than its stall timeout and then killed still loses its mount needlessly. These were rejected on paper:

| Option | Fault |
|---|---|
| An unlimited timeout in the driver | The requests of a dead gateway would hang until an operator frees the device. |
| A second process that records the time of death | It is paused and killed together with the gateway, as by a frozen control group. |
| Compare the device's counters of completed requests | They do not separate failures from successes, so they help only if the device was idle. |
| Compare its counters of sectors with those of the gateway's replies | A reply that a closed socket has lost counts on both sides once its request fails. |
| Let the kernel record the time of death, as it does for System V shared memory | The driver can have closed the socket before, at the start of the pause. That time also follows the wall clock. |
| Probe with a read, which fails at once after the driver's timeout | A probe that waits proves nothing, since it can be queued behind a request that has yet to time out. The new socket then clears the driver's record of the failure. |

## A snapshot's name
The saved state has a snapshot's identifier, and a deleted snapshot stays readable for its gateways. So `attach NAME@SNAPSHOT` resumed the deleted
snapshot after another had taken the name. A resume now makes the same check as a reload. The command cannot show whether its user wants the old mount
back or a new one, and serving content other than the named snapshot's is the wrong answer. That check has since been [narrowed](crash-failed-a-deleted-snapshots-mount.md).
