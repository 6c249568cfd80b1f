# SIGTERM did not write back a loop device

**Found by** an independent test of the gateway, by a model.

**Symptom.** With `mount -o loop,offset=...` on the device, the gateway reported a clean detach, and 0 of 20 new files
were intact.

**Cause.** The write-back followed partitions and `holders` in sysfs. A loop device only opens its backing file, and so is
neither.

**Fix.** The gateway asks each bound loop device for the device numbers of its backing file (`LOOP_GET_STATUS64`). That also
finds an image file within a filesystem on the device. The path in `loop/backing_file` was rejected, since it
depends on the mount namespace and may have been deleted. Files on btrfs have an anonymous device number; btrfs already
needed `sync`, which now runs twice.

An independent test of this fix, by a model, found that the `ioctl` reads the backing file's attributes. A loop device on
any stalled FUSE filesystem then blocked every detach of the host. Each device is now asked on its own thread, with a
timeout of 10 s. A kernel filesystem on the gateway's device answers from memory.

**Cost.** One thread and one `ioctl` for each bound loop device at the detach, and 10 s if one has stalled.

**Tests.** `stalled_loop_device_of_another_volume_does_not_block_the_detach`, and
`sigterm_saves_the_filesystems_on_loop_devices`, with one loop device on the device and one on a file.
