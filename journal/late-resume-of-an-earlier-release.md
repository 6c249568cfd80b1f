# A late resume of an earlier release's gateway corrupted ext4

**Found by** an independent test of the clients, by a model.

**How it showed.** A gateway of format version 2 was killed under ext4, and the new program resumed it after the stall timeout. All 1,000 saved files were gone after a remount.

**Cause.** That release writes no [deadline](late-resume-corrupted-ext4.md), and its gateway was assumed to have just died.

**Fix.** It counts as dead since the last change of its status file, which is its last sign of life. Without that file, its deadline has passed. A reload is not affected.

**Tests.** `late_resume_does_not_revive_the_device_of_the_previous_release` fails without the fix. `gateway_of_the_previous_release_with_a_recent_status_is_resumed` covers a prompt resume.

**Cost.** That status changes only with retained writes, stalls and reconnects. If it has not changed for the stall timeout, even a prompt resume saves the writes and
disconnects the device: `idle_gateway_of_the_previous_release_is_resumed` is expected to fail. The fix stays, since the earlier bug lost data.

**Limits.** The file's age is measured by the wall clock, so setting that back extends the deadline.
