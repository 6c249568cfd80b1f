# `gc` never ended while manifests were unavailable

**Found by** an independent test of [long calls in outages](outage-restarted-long-calls.md), by a model.

**How it showed.** While only the requests for manifests failed, `gc`, `check` and `run-schedules` never ended.

**Cause.** Transient errors are retried for ever, and only the outage of a whole shard ended a long call.

**Fix.** The jobs use a view of the store in which a request ends after it has failed for 60 s outside an outage. The job names that
volume, and continues. For the next 60 s the limit is 3 s, or 40,000 such volumes would take hours. Jobs already tolerate refused
requests and crashes, so the new error needs no other rule.

**Limits.** Reads of segments and an owner's commits do not use that view. A job still waits for those (`check_ends_although_segments_stay_unavailable`).
An independent test, by a model, found that a `check` now fails if 90% of its requests are throttled, where it used to pass slowly; at 70% it passes
(`check_outlasts_heavy_throttling`). Both tests are expected to fail. The limit was kept, since a failure that names its cause is the smaller harm.

**Test.** `jobs_end_and_name_the_volumes_whose_manifests_stay_unavailable`.

**Cost.** A job must be repeated after such a fault of over 60 s.
