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

**Cost.** One `ioctl` for each bound loop device and each layer of the stack, at the detach.

**Test.** `sigterm_saves_the_filesystems_on_loop_devices`, with one loop device on the device and one on a file.
