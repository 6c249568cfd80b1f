# `host free` disconnected a device that was mounted through a loop device

## How it showed
An independent test of the clients, by a model. After `mount -o loop,offset=1048576 /dev/nbd0` and a kill of the gateway, `host free --all` succeeded
without `--force`. The filesystem lost its unflushed writes.

## Cause
The command tested only `O_EXCL`, and a loop device does not claim its backing device.

## Fix
A device also counts as mounted if it, or one of its partitions, backs a loop device.

## Test
`host_free_needs_force_for_a_mount_through_a_loop_device` fails without the fix.

## Cost
An unmounted loop device needs `--force` too. An unrelated loop device on a stalled filesystem delays the command by 10 s for each device.
