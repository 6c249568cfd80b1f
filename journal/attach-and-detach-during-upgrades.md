# An attach or a detach through an upgraded server was not checked during an upgrade

Superseded by [Rolling upgrades from one release only](one-previous-release.md).

**Found by** an independent test of the operator's tools, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unforced detach ended a running gateway, and lost its unflushed write. | An older owner does not wait for a gateway after a move or a failover. | The request first moves the volume to an upgraded server. | `unforced_detach_waits_for_the_gateway_of_an_older_owner` |
| An unforced attach closed a connected writer after a move. | The gateway sent its call to every server, and an older one answered first. | Until it has attached, the API and the upgraded servers name only upgraded servers to it. | `unforced_attach_through_an_upgraded_server_reaches_no_older_one` |

**Cost.** One move for such a detach. An attach needs an upgraded server that the gateway can reach.

## Still open: a stopped server whose host is silent
For 60 s it makes an unforced delete, restore or attach `unavailable`. The server that an upgrade stops runs the older release. After its exit,
the store has a closed log and no member entry. It has the same after the eviction of a paused forwarder, whose clients are still connected.
Only a refused connection tells them apart, so accepting the first would displace the clients of the second. A record of the exit would help only
from the next upgrade on. `silent_host_of_a_stopped_server_blocks_no_deletion_during_an_upgrade` is expected to fail.
