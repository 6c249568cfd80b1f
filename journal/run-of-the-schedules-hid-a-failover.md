# `snapshot run-schedules` hid a failover

Superseded by [One rule for lost writes](one-rule-for-lost-writes.md).

**Found by** an independent test of the core on real processes, by a model.

**Symptom.** An owner acknowledged an unflushed write, and was paused. `snapshot run-schedules` waited for the takeover, and succeeded with a snapshot that lacked the write.

**Cause.** Only manual snapshots, forks and restores had a guard against a loss during their request.

**Fix.** The snapshot is still taken, as the background schedule would take it. Each server then reports the volume's recent loss, and the command names
each volume whose loss is not older than the run, and fails.

**Test.** `run_of_the_schedules_names_a_volume_that_fails_over_during_it`.

**Cost.** One more read of the manifest for each such snapshot of a volume in use.

**Still open.** The run begins when a server starts that attempt of the call. A loss that is over 90 s old at its volume's turn is not named,
since the recorded age of an idle volume's loss stops growing there. Servers of earlier releases report none.
`long_run_of_the_schedules_reports_an_early_failover` and `retried_run_of_the_schedules_reports_a_failover_during_its_first_attempt` are expected to fail.
The run could add the age that a retry states, and send its own age with each batch. There was no time to build either.
