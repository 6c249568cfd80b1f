# A failed attach replaced the recorded sector size

Superseded by [The sector size is a property of the volume](sector-size-of-the-volume.md).

**Found by** an independent test of the fix for [a moved partition](mbr-partition-moved.md), by a model.

**How it showed.** `attach --sector-size 512` failed on a busy `--device`. The next attach, without options, had 512-byte sectors instead of 4 KiB, and an MBR partition read as zeros.

**Cause.** The size is recorded before the device exists, so that no write precedes the record. No failure restored it.

**Fix.** An attach that cannot connect its device restores the previous record before it detaches.

**Test.** `failed_attach_keeps_the_recorded_sector_size` fails without the fix.

**Cost.** One more manifest update in such an attach.

**Limits.** The new size stays if the gateway is killed before the connect, is interrupted while it records the size, or cannot reach the cluster to restore the record.
These tests are expected to fail, in that order: `attach_that_is_killed_before_the_connect_keeps_the_recorded_sector_size`,
`interrupted_attach_keeps_the_recorded_sector_size` and `attach_that_fails_in_an_outage_keeps_the_recorded_sector_size`.
