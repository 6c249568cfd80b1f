# A store outage of over 5 minutes failed every busy mount

**Problem.** A gateway failed all I/O once a request had waited for 5 minutes. Regional outages of object stores have lasted for hours,
and each failed mount needs an unmount, a forced attach and a restart of its programs.

| Option | Result |
|---|---|
| Count only the time in which the cluster reports no outage | Rejected. It needs a new message, and a server that restarts in the outage reports nothing. |
| No timeout | Rejected. The driver needs a finite one, at most 24 days at 1,000 Hz. |
| 24 hours | Chosen. |

**What else had to last that long.**

| Timer | Finding |
|---|---|
| The driver's wait for a new socket | It is the stall timeout, so a gateway can crash and resume within the outage. A reload kept the device's old value, while the new program would have computed its resume deadline from the new default. A resume after 5 minutes would then have revived a device whose writes had failed. A reload now sets the value. |
| The driver's request timeout | None for a resumable gateway, and otherwise the stall timeout plus 60 s. |
| The attachment's expiry | It counts only time under the owner's lease. |
| A snapshot's hold or lease | A hold does not expire, and a collector keeps an expired lease while a server has the snapshot open. |
| The unit's `TimeoutStopSec` | It stays at 6 minutes, so that an outage does not block a host's shutdown. |

**Cost.** Every other permanent stall now also lasts a day: a killed gateway that nobody resumes, a revoked credential, a restored bucket.
`host free --force` ends the first at once, and two signals to the gateway end the others. A [refused object](permanently-refused-object.md) got a timeout of its own.

**Tests.** `busy_volume_and_deleted_snapshot_outlast_an_outage_of_hours` in virtual time, and `reload_passes_a_longer_stall_timeout_to_the_driver` on a kernel.
