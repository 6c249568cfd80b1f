# The detach of a mounted btrfs waited for other volumes

## How it showed
An independent test of the clients, by a model. SIGTERM of a gateway with a mounted btrfs hung while another volume's gateway on the host was dead.

## Cause
`BLKFLSBUF` skips btrfs, so the write-back called `sync`, which waits for every filesystem.

## Fix
It calls `syncfs` on a mount of that btrfs, from any process's mount namespace. If no path leads to it, as after `umount --lazy`, it creates a
second, detached mount with `fsopen`, which shares the superblock. Only if the kernel refuses that does it call `sync`.

Its [loop devices](loop-devices-with-anonymous-files.md) are written back first.

## Test
`btrfs_write_back_does_not_wait_for_the_dead_gateway_of_another_volume` and `write_back_of_a_covered_btrfs_mount_waits_for_no_other_volume` fail without the fix.

## Cost
None measured. The detached mount was tested only on Linux 6.1.
