# Commits stay slow after an outage of shards with little bandwidth

Superseded by [One scheduler for each shard](shard-scheduler.md).

**Found by** the [first fleet runs](fleet-first-runs.md). This is fixed in part.

**Cause.** The backlog of reads competes with the log. A slow log entry lowers only the limit of segment uploads, and each server
may always have 48 reads in flight.

**Attempts**, with one run each of `commits_end_soon_after_an_outage_of_slow_shards`, whose outage lasts 30 s and whose limit is 35 s:

| Change | Median commit | Longest | Result |
|---|---|---|---|
| None | 34.2 s | 47.6 s | |
| A slow log request also lowers the limit of reads, down to one | 5.5 s | 31.6 s | Rejected: by the code, a store that is merely slow would get one read at a time for ever, and one failing GET could block all others. |
| The same, only for 60 s after an outage | 6.8 s | 35.5 s | Above the limit, and not adopted at first. |

The second copy of each log entry then made `commits_and_leases_recover_on_shards_that_an_outage_has_saturated` fail in five of
six seeds (medians of 10.0 to 11.0 s, against 10). So the last change was adopted, with a floor of two reads: 7.3 to 9.3 s in eight seeds.
Its cost is that reads yield to a slow log for 60 s after an outage. A floor of one, a slower growth of the limit, and periods of 10 or
20 s were no better.

**Still open.** On the slower shards, the longest commit takes 33.5 to 37.5 s, and commits take over a second for 30 s after the outage.
The expected failure now expects the latter, since the former no longer fails reliably; its limit of 35 s is checked after that. In one or two of six seeds of the faster test, with or without the change, one commit took
about 60 s; that is not diagnosed.

In 24 seeds of the faster test at `be673aa`, the longest commit exceeded 40 s in eight, with at most 54.5 s.
`no_commit_starves_on_shards_that_an_outage_has_saturated` expects that. The median was 5.8 to 11.1 s, and above that test's limit of 10 s
in two seeds, so a change that shifts its seed can fail it.

A slow server also kept its volumes, until [rebalancing measured lateness](placement-by-load.md).

## The longest commit no longer exceeds its limit

`no_commit_starves_on_shards_that_an_outage_has_saturated` was an expected failure, since a quarter of the seeds had a commit of over 40 s. After the fixes of
[paused moves](pauses-in-an-outage.md) and the others of format version 5, none of the seeds 0 to 63 has one: the longest commits took 31.9 to 38.9 s. Which change did that was not isolated.
The test now requires that limit, with the same 16 seeds.
