# SIGTERM skipped a loop device in an overlayfs, and waited for another volume's

## How it showed
An independent test of the clients, by a model. With an image file in an overlayfs on the volume, a clean detach saved 0 of 20 files in that image.
The detach of a btrfs hung while a dead gateway's btrfs held a mounted image.

## Cause
Files of btrfs, overlayfs and FUSE have anonymous device numbers, so a loop device on one does not show which device it writes to. The write-back
flushed all such loop devices for a btrfs, and none for any other filesystem.

## Fix
It flushes all that are writable whenever the device is in use, each in a process of its own. It stops waiting for one after 10 s in which that completed
no write, counting only time in which the gateway's device has no request. A flush that waits for the gateway's own device thus has no timeout.

Resolving `loop/backing_file` and `upperdir` was rejected on paper: both are paths in an unknown mount namespace, and FUSE has neither.

## Tests
`sigterm_saves_a_loop_device_in_an_overlayfs_after_a_stall` and `write_back_does_not_wait_for_a_loop_device_on_the_btrfs_of_a_dead_gateway` fail without the fix.

## Cost
The detach of a device that is still mounted starts up to four processes for each such loop device of the host. One that is stalled costs 10 s, and leaves
its process until it continues. An unmounted device pays nothing.
