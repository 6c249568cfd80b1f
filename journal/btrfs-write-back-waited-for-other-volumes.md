# The detach of a mounted btrfs waited for other volumes

## How it showed
An independent test of the clients, by a model. SIGTERM of a gateway with a mounted btrfs hung while another volume's gateway on the host was dead.

## Cause
`BLKFLSBUF` skips btrfs, so the write-back called `sync`, which waits for every filesystem.

## Fix
It calls `syncfs` on a mount of that btrfs, from any process's mount namespace. The files of btrfs have anonymous device numbers, so it first writes back
every loop device whose backing file has such a number.

Two cases still wait for other devices, because the alternative could lose data: a btrfs that no path leads to, as after `umount --lazy`, gets `sync`;
and such a loop device may belong to another volume. Unmounting first avoids both.

## Test
`btrfs_write_back_does_not_wait_for_the_dead_gateway_of_another_volume` fails without the fix.

## Cost
For n such loop devices, the write-back flushes each n times.
