# `host free` and `attach --force` disconnected the device of another running gateway

## How it showed
A model found two cases by reading the host's code for decisions that rest on one namespace's view, and reproduced them in a guest.

1. A killed gateway had left its status. A gateway with another `--record-dir`, as in another container, later connected the same device for the same
   volume name. `host free --all` disconnected it. `attach --force --device` did so even while it was mounted, and for a volume of another cluster.
2. `host free --all` in the host's PID namespace, but with a container's mounts, took a running gateway for dead.

## Cause
1. A status was matched to a device by path and volume name.
2. That `/proc` lists only the container's processes, and has no `self` from which to read the namespace.

## Fix
1. The status has the device's backend identifier, which is random for each connect.
2. Without `/proc/self`, a device without a status counts as running.

## Tests
In `attach::namespaces`: `host_free_of_a_stale_status_leaves_the_device_of_a_later_gateway`,
`forced_attach_with_a_stale_status_leaves_the_device_of_another_cluster` and
`host_free_with_the_procfs_of_a_container_leaves_the_device_of_a_running_gateway`. Each fails without the fix.

## Cost
`host list --json` has one more field. The status of an earlier release has no identifier, and is still matched by path and name.
