# A clean shutdown detached mounted volumes

**Found by** an independent test, by a model, in a guest with systemd.

**How it showed.** A service with `RequiresMountsFor=` saved a file on a device of the agent while it stopped. The write failed with EIO, or succeeded and was never written back.

**Cause.** Nothing ordered the agent's stop after the users of its volumes, so it detached as the shutdown began. The same held for the clients of a socket, such as a virtual machine,
and for `snapdisk-attach@` with a mount that is not in `/etc/fstab`.

## Options

systemd takes a mount without `_netdev` for a local one, and unmounts it after all ordinary services, which include the network's.

| Option | Result |
|---|---|
| Document `After=snapdisk-host.service` | Every user would have to be edited, and the default would stay unsafe. |
| Order the mount after the agent, as through `blockdev@.target` | A cycle: the agent follows the network, which follows the local mounts. |
| Stop the agent after `basic.target` | The network and the local server have stopped by then. |
| Wait in `ExecStop` until no device is mounted | systemd unmounts only after the agent's stop, so each shutdown would last until the timeout. |
| Wait until no process has a device, a file on it or a socket open | A service can open its file only when it stops, as in the test. |
| Wait until no other stop job runs | Chosen. The jobs that remain then are exactly those that wait for a gateway, so it needs no knowledge of who uses what. |

**Fix.** `packaging/prepare-shutdown` waits in that way, extends the unit's timeout meanwhile, and unmounts the unit's devices and what is stacked on them. The detach follows.
systemd starts the next job shortly after the end of one, so a single listing without a running job proves nothing. Two equal listings, 0.5 s apart, must show none.

**Cost.** The detach no longer overlaps the stop of other services, and a shutdown takes at least 0.5 s longer. A service that the path to the cluster needs, and that is not
ordered before `network.target`, now always stops first, as it would for any network filesystem.

**Tests.** The steps `shut_down_with_users` and `verify_shutdown` of `scripts/test-package`, and `gateway_units_stop_after_the_other_units_at_a_shutdown`.
