# A host's shutdown in a store outage took 15 to 23 minutes

**Found by** an independent test, by a model, in a guest with systemd and a dirty mount.

**Cause.** At the stop timeout, systemd killed the gateway and left its device waiting for a resume. The write-back's child process and `umount` wait for that device uninterruptibly.
So systemd spent its 6 minutes again in each later phase of the stop, and then blocked in its own unmount and `sync`.

**Fix.** `packaging/detach-at-shutdown` is the second stop command of both units. It starts the detach and waits. When systemd ends it at `TimeoutStopSec`, it kills the gateway and frees its devices,
which fails their requests. The retained writes would not survive the reboot anyway.

| Option, not built | Defect |
|---|---|
| Free the devices in `ExecStopPost` | It runs only after the phases that wait for the blocked processes. |
| Rely on the second signal | An agent, and a gateway that is still resuming, then leave their devices connected. |
| A timeout of the script's own | It would override an operator's longer `TimeoutStopSec`. |

With `TimeoutStopSec=10` and two dirty mounts, one shutdown under systemd took 202 s: 120 s for the unmount, 10 s for the detach, and about 60 s after the devices were freed, which is the local server's stop timeout.

**Tests.** `shutdown_in_an_outage_frees_the_devices_at_the_stop_timeout`, and the step `shut_down_in_outage` of `scripts/test-package`.

## The agent outlived the package

The same test found that `dpkg --remove` left the agent running without its unit, so the next shutdown did not detach its volumes. Stopping it would block its mounts with no program left to resume them,
and a detach would fail them. So the removal is refused while the host has a running or dead attachment, and otherwise stops all units.
The tests are `removal_is_refused_beside_an_attachment_and_then_stops_the_agent` and the last step of `scripts/test-package`.
