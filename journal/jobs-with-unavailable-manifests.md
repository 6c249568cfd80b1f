# `gc` never ended while manifests were unavailable

**Found by** an independent test of [long calls in outages](outage-restarted-long-calls.md), by a model.

**How it showed.** While only the requests for manifests failed, `gc`, `check` and `run-schedules` never ended.

**Cause.** Transient errors are retried for ever, and only the outage of a whole shard ended a long call.

**Fix.** The jobs use a view of the store in which a request ends after it has failed for 60 s outside an outage. The job names that
volume, and continues. For the next 60 s the limit is 3 s, or 40,000 such volumes would take hours. Jobs already tolerate refused
requests and crashes, so the new error needs no other rule.

**Limits.** This first rule omitted segments, and [failed a check under heavy throttling](check-under-heavy-throttling.md).

**Test.** `jobs_end_and_name_the_volumes_whose_manifests_stay_unavailable`.

**Cost.** A job must be repeated after such a fault of over 60 s.
