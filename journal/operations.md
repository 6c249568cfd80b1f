# Running the packaging and the monitoring files

The units, the alert rules and the dashboard were first written from their documentation, and tested
only by comparing names. These are the results of running them.

## Events that Prometheus could not see

An event's series appeared with its first occurrence, and `rate` and `increase` do not count that one.
The dashboard therefore showed nothing for a server's first takeover, which is usually its only one.

| Option | Result |
|---|---|
| Compare with an earlier value in each rule (`x unless x == x offset 1h`) | Used at first in two alerts. It gives no rate, so the dashboard and the fencing alert still missed the event. |
| An enum of all events, exported from the start | Not built: about 90 series for each server, most of them only for the simulator's coverage check. |
| Export the 12 documented events from zero | Chosen. A test compares the list with the manual and the source. |

## Alerts on real servers

One run of about 20 minutes with Prometheus 2.42, the shipped durations, and servers with a slow, a
failing and a corrupted store, pauses and a kill. Eight of the nine alerts fired.
`SnapdiskCollectionFailing` became pending, and the run ended before its 3 hours.

- `SnapdiskWriteBufferFull` did not fire at first. Its threshold was 90%, but a stalled writer stopped at
  73.5%, since one volume may fill only three quarters of the buffer. Synthetic series in `promtool`
  had passed. The threshold is now 60%.
- No rule covered a volume that cannot checkpoint, although that keeps its server's log from being trimmed.

No Grafana was available, so the tests only send the dashboard's queries to Prometheus.

## systemd

`scripts/test-package` boots Debian 12 with systemd in User-mode Linux, which has the NBD driver that a
container on the host would lack. The units needed no change: a mounted ext4 kept its unflushed writes
across a restart, a kill and an upgrade of the server, a restart of the gateway, and a shutdown. Purging
left the disk cache behind. The script takes about 4 minutes on a loaded machine, so CI does not run it.
