# Commits stay slow after an outage of shards with little bandwidth

**Found by** the [first fleet runs](fleet-first-runs.md). This is still open.

**Cause.** The backlog of reads competes with the log. A slow log entry lowers only the limit of segment uploads, and each server
may always have 48 reads in flight.

**Attempts**, with one run each of `commits_end_soon_after_an_outage_of_slow_shards`, whose outage lasts 30 s and whose limit is 35 s:

| Change | Median commit | Longest | Result |
|---|---|---|---|
| None | 34.2 s | 47.6 s | |
| A slow log request also lowers the limit of reads, down to one | 5.5 s | 31.6 s | Rejected: by the code, a store that is merely slow would get one read at a time for ever, and one failing GET could block all others. |
| The same, only for 60 s after an outage | 6.8 s | 35.5 s | Above the limit, and not adopted. It is the most promising. |

A slow server also keeps its volumes (`volumes_leave_a_server_that_cannot_keep_up`), since rebalancing counts only volumes,
unless its requests [time out](owner-that-cannot-commit.md). No other fix was tried.
