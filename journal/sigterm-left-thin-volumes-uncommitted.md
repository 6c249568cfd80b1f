# SIGTERM lost the cached writes of a thin volume

**Found by** an independent test of the gateway, by a model.

**How it showed.** A process had a dm-thin or dm-integrity device open, and had written 1 MiB without `fsync`. The gateway beneath it exited with 0 after SIGTERM.
The next attachment had 64 KiB of that write, or nothing, in 4 of 4 runs.

**Cause.** `BLKFLSBUF` writes a device's cache back, but sends no FLUSH. Those targets commit their metadata only at a FLUSH or on a timer.

**Fix.** The write-back also calls `fsync` on each device that has lower devices in sysfs.

**Test.** `sigterm_commits_the_cached_writes_of_a_thin_volume` fails without the fix.

**Cost.** One flush for each such device at a detach.
