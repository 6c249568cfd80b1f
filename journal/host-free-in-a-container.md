# `host free` in a container disconnected a running gateway's device

## How it showed
An independent test of the clients, by a model, ran `host free --all` with its own PID namespace and `/run`. The device's user got EIO, and lost its page cache.

## Cause
`/sys/block` shows all devices of the host, but `/proc` only one namespace's processes. A missing process counted as proof of a dead gateway.

## Fix
Outside the initial PID namespace, a device without a status counts as running.

## Test
`host_free_in_a_container_leaves_the_device_of_a_running_gateway` fails without the fix.

## Cost
If a dead gateway's status is gone too, its device can be freed only from the host's PID namespace.
