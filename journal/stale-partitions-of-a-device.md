# A ready device had the partitions of its previous volume

## How it showed
An independent test of the clients, by a model. On a host without udev, `/dev/nbd0p2` kept the start and size that it had for the previous volume on
`/dev/nbd0`. A write to it overwrote a saved file of partition 1, with no error.

## Cause
The driver only marks a connected device for a partition scan, which the next `open` performs. An `open` of a stale partition starts the scan, but keeps
the old geometry.

## Fix
A child process opens the device before the gateway announces it, also after a resume, since the earlier process may have been killed before its scan.
With `max_part=0` the driver never marks a device, so the child calls `BLKRRPART` if the device has partitions. An unconditional `BLKRRPART` was
rejected: it fails while udev probes a partition, and removes partitions that systemd has already seen.

## Test
`ready_device_has_the_partitions_of_its_own_volume` fails without the fix.

## Cost
Each attach of a device starts one process and reads the partition table, so with `--sector-size` too it is ready only once the volume can be read.
