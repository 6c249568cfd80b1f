# `check` called throttled objects damaged

**Found by** an independent test of [the limit on a job's retries](jobs-with-unavailable-manifests.md), by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| For manifests that only got 503, `check` printed "the check found damage". | A problem had only a message. | Each error that proves no damage sets `is_unverified`. The CLI lists those separately, and still exits non-zero. | `check_distinguishes_throttled_objects_from_damage`, `unverified_objects_fail_a_check_but_are_not_damage` |
| With 90% of its requests throttled, a `check` of 100 intact volumes failed. Before the limit, it passed. | One request reached 60 s, which cut the limit of all others to 3 s. | A request that succeeds after failing for 3 s shows that retries work, and raises the limit to 10 minutes for that long. | `check_outlasts_heavy_throttling` |
| `check` and `gc` never ended while segments got 503. | The object cache had no limit. | Its views for verification use the jobs' limit. Their expiry is not recorded as a rejection, which would fail other reads. | `check_ends_although_segments_stay_unavailable` |

**Cost.** If some requests recover and others never do, a job ends after up to 10 minutes instead of one.

**Still open.** `gc` waits for a compaction whose segment requests keep failing: `gc_ends_although_a_compaction_stalls`. No fix was built.
A CLI or server of an earlier release drops `is_unverified`.
