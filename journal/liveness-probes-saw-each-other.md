# `host list` reported a killed gateway as running

**Found by** an independent test of the clients, by a model.

**Symptom.** Beside continuous scrapes of `host metrics`, 1 to 2% of the listings said `running`.

**Cause.** `flock` can test a lock only by taking it, so one reader took another for the gateway. By the code, the same overlap made
`host free` refuse or skip an entry, `reload` wait 60 s, and `attach` miss an interrupted start or leave a replaced device. A resume retries
its lock. No overlap made a running gateway seem dead.

**Fix.** These attempts run under a lock on the parent directory, and a probe releases its own lock first. Shared probes would not do:
gateways hold their status with a shared lock, and `host free` needs an exclusive one.

**Cost.** If a process is stopped within a probe, each other attempt waits about 2 s, and can then err as before. So can one beside a reader of an earlier release.

**Test.** `concurrent_readers_do_not_report_a_killed_gateway_as_running`.

**A regression.** An independent test of this fix, by a model, stopped `host metrics` within a probe. The timeouts added up, so `host list` took up to 69 s
with 30 gateways. A process now waits only once, until it next gets the lock. `timeouts_for_a_stopped_process_do_not_add_up` fails without that.
