# A clone of a host replaced a paused gateway

Superseded by [A rebooted host proves its identity with an option](host-id.md).

## How it showed
An independent test of the gateway, by a model, cloned a host with its hardware identifiers and paused the original's gateway. The clone attached without
`--force`, and the original lost its attachment.

## Cause
The clone's records say that the host has rebooted. The owner's only other evidence was the gateway's silence.

## Fix
When a link times out, the owner shuts down its sending side, but keeps the socket. The kernel of a paused gateway still answers keepalive probes on it, while
a host that has rebooted resets the connection or is silent. The owner refuses the replacement while those answers arrive.

## Why the rest has no fix
In one history the host loses power and boots again. In another it is cut off, or its virtual machine is paused, and a perfect clone boots. The new gateway has
the same disk and identifiers in both, and no server gets a packet from the old one. The first must attach without `--force`, and the second must not. An owner that
took over during a pause has no socket, and so is in the same position.

## A pause across a failover
**Tried.** An owner refused the replacement while the attachment's replay was pending, and so until it had seen the gateway. The clone was then refused, but so was
a host that had lost power together with its server: `host_replaces_its_gateway_after_a_power_loss_that_includes_the_owner` timed out. It was withdrawn.

**Not built.** The new owner could probe a recorded port of the gateway. A paused process cannot authenticate itself, so each gateway would need an open port without
TLS, and any silent listener at that address would block a rebooted host. An idle connection to a second server would avoid both; there was no time for that.

## Tests
`clone_does_not_replace_a_paused_gateway` fails without the fix. `clone_does_not_replace_a_gateway_that_is_cut_off` and
`clone_does_not_replace_a_gateway_that_is_paused_across_a_failover` are expected to fail.

## Cost
One socket for each attachment whose link has timed out. If a proxy between a gateway and its owner keeps a dead host's connection open, that host
needs `--force` after its reboot. A credential that may only attach must kill its own paused gateway before it can replace it.
