# A restart of the only server refused a legitimate handover

**Found by** an independent test, by a model.

**How it showed.** The server got SIGTERM at a migration's switchover, and started 4 s later. The destination's first write got EIO, although the source was alive and idle. No write was lost.

**Cause.** The manifest has the age of the source's last write, which [omits the time without an owner](waiting-write-of-a-kernel-device.md), so that write appeared to be 4 s later. The source reports the true age
when it reconnects, but after a clean release no replay is pending, so the owner refused before that report.

**Fix.** A refusal that rests only on the manifest waits for the source's report, for up to 30 s of the new epoch. Without that bound, a dead source would stall the destination for its whole stall timeout.

**Cost.** Such a refusal takes 30 s if the source is dead.

**Open.** A source of format version 4 sends no report. Adding the difference of two wall clocks was rejected, since its error could admit an old write.
`handover_from_a_source_of_format_4_survives_a_restart_of_all_servers` is expected to fail.

**Test.** `handover_after_a_restart_waits_for_the_report_of_a_late_source`.
