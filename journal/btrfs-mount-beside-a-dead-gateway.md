# A test's btrfs mount waited for another volume's dead gateway

**Found by** one failure of `write_back_does_not_wait_for_a_loop_device_on_the_btrfs_of_a_dead_gateway` in CI, at `2f4e88fa`. The detach had ended, and the mount that verifies its data hung for 120 s.

**Reproduction.** 200 repetitions on a loaded machine passed. The kernel's log gave the lead: the first new request to the dead device came later than in a run that passes, so a request had been in flight at the kill.
With a loop of `fsync` on the other volume, 9 of 12 runs hung, all with the same stacks.

**Cause.** In Linux 6.1, `write_all_supers` holds its filesystem's `device_list_mutex` while it waits for the device. The mount of any new btrfs calls `btrfs_free_stale_devices`, which takes that mutex of every btrfs.
In the test, a journal commit or the inode table initialization of the ext4 on the loop device can start such a write. Any stalled block device has that effect, so snapdisk cannot prevent it.

**Fix.** The test resumes the dead gateway before that mount. By then the detach has ended and the device is free, so the resume cannot contribute to the verified data. The manual names the effect.
A review, by a model, moved that resume after the next attach of the tested volume, which thus still shows that the stalled flush holds nothing of it.
