# A rebooted host proves its identity with an option

## Problem
A host replaced the attachment of its earlier boot if its name, machine identifier, DMI UUID and a MAC address matched. A clone can copy all of
them. Two expected-failure tests showed such a clone ending the attachment of an original that was cut off, or paused across a failover.
[No observation separates that from a reboot](clone-replaced-a-paused-gateway.md#why-the-rest-has-no-fix), so the evidence must come from outside the image.

## Options
Only the chosen options were built, and nothing here was timed.

| Option | Result |
|---|---|
| More hardware identifiers | Another guess. A hypervisor can copy each of them. |
| Read the cloud's instance id in the gateway | One detector for each cloud, and none for bare metal or nested guests. |
| Always require `--force` | Operators would put `--force` into the unit, where it also ends the live attachment of any other host. |
| **`--force` or the expiry, unless `--host-id` matches the record** | Chosen. The default is safe, and the operator who knows a unique identifier gets the fast path. |

The identifier is only in the host's own record, so neither the protocol nor the stored format changed. A blank identifier counts as none, since
every host whose lookup had failed would share it. The owner still requires 3 s of absence and a silent host. That limits the harm of an identifier
that was copied by mistake, and of hosts that still run the previous release.

## A reboot without an identifier
The unit used to fail at the refusal, and needed an operator. It now has to outlast the expiry.

| Option | Result |
|---|---|
| Wait inside `attach` | On a clone whose original is alive, the command would hang for ever. |
| Exit with the retry code whenever the volume is attached | A misconfigured second host would poll, and take the volume during a restart of the first. |
| **Exit with the retry code only if the holder is one that an earlier boot recorded here** | Chosen. The unit's start timeout, now 30 minutes, bounds a clone's attempts. |

The refusal carries the holder only as text, and gateways of the previous release cannot decode a new variant, so the host matches that text.
A wrong match changes only the exit code.

A longer start timeout looked sufficient, but `scripts/test-package` then failed: systemd gives up on a mount's *device* after 90 s, whatever the
unit that provides it does. An option in `/etc/fstab` would fix only the hosts that are edited, so the package has a generator that extends that timeout for each unit's device.

## Cost
Without `--host-id`, a crashed host mounts after 10 minutes instead of 3 s.

## Tests
`rebooted_host_replaces_its_own_attachment_but_a_clone_does_not` and `clone_does_not_replace_a_gateway_that_is_paused_across_a_failover` run the real
command with equal hardware identifiers. They replace the two expected failures, which passed the dead attachment to the server directly and so skipped the decision that was wrong.
