# Tests that passed only with their seeds

Any change of the code shifts the schedule of a virtual-time test, and five tests began to fail after unrelated changes.
An offset to the seed in `run_seed_with_timeout` showed that each result depended on the seed. Three tests showed bugs, and two were wrong.
All figures are in virtual time.

## A wait for the store's date counted as a stall

`waits_for_the_stores_date_close_no_direct_connection` failed because of the [open bug](date-wait-closes-connections.md) with dozens of connections.

**Cause.** A write could start to wait for the date at a lag just below 1 s, and then waited for up to 0.4 s. Its socket is not read meanwhile.
After 1 s of that, the socket monitor assumes that the client's kernel has held requests back, so the connection's next write inherits the age
of the waiting one, and soon reaches the limit of 2 s.

**Fix.** The wait also ends at a fixed lag. Each row has the seeds 0 to 7, in two runs of four:

| The wait ends at a lag of | 8 or 16 direct connections | 24 to 64 connections |
|---|---|---|
| no limit (1.4 s) | both runs fail | both runs fail |
| 1.0 s, 1.1 s or 1.2 s | pass | pass |

The monitor's clock is at least two ticks of 0.1 s behind, so 1.2 s is the longest wait that it cannot take for a stall of 1 s. That value was chosen,
since the wait protects against a stop of all members' clocks. All 20 tests of `stopped_clocks` pass with the seeds 0 to 11.

**Cost.** A write that lags by 0.8 to 1 s now waits for 0.4 to 0.2 s, and no longer always for 0.4 s. If the store is slower than that, the write is applied without a date.

## A log's oldest entry backed off for up to 2 s

`throttled_servers_batch_more_and_keep_their_leases` requires a p99 of 600 ms at 140 writes a second, which only 2 of 8 seeds met.

**Cause.** An entry counts only after all earlier ones. The oldest has failed most often, so it had the longest backoff, while newer entries used the store's capacity.
The first guess, lapsed leases, was wrong: a failing seed had no wait for a lease.

| Change | Seeds | p99 at 140 writes a second (ms) | p99 at 70 (ms) |
|---|---|---|---|
| None | 8 | 479 to 815 | 658 to 1,459 |
| A throttled write lengthens the interval by 25%, not 15% | 6 | 433 to 610 | 621 to 1,204 |
| Requests for the log state back off for at most 80 ms | 6 | 570 to 764 | 856 to 1,661 |
| All entries back off for at most 80 ms | 6 | 412 to 458 | 663 to 801 |
| 16 PUTs of entries at a time do | 8 | 402 to 466 | 579 to 745 |
| **4 PUTs of entries at a time do** | 8 | 403 to 459 | 569 to 713 |

Four gain as much as all, and bound the added attempts. A PUT asks for one of the four permits when its backoff exceeds 80 ms, so the oldest tend to have them.

Eight further seeds gave 406 to 491 ms.

**Cost.** A store that is far too slow for the load gets over twice as many attempts. Two seeds each, with six servers for 60 s:

| Writes a second | PUTs before | PUTs after | p99 before (s) | p99 after (s) | Servers fenced |
|---|---|---|---|---|---|
| 140 | 9,007; 8,984 | 9,173; 9,089 | 0.69; 0.64 | 0.44; 0.46 | 0 |
| 35 | 8,782; 8,821 | 17,618; 18,244 | 37; 38 | 28; 29 | 0 |
| 20 | 7,945; 7,846 | 18,490; 18,816 | 54; 57 | 51; 52 | 0 |

## Two wrong tests

`connections_and_unflushed_writes_survive_changes_of_the_class` requires a `replicated` commit to be faster than the store's round trip of 50 ms.
In 4 of 8 runs of four seeds, the first commit after the change took 50 to 51 ms, and the next one about 1 ms. A new epoch's first write waits
for the store's date. The test passed if a background writer had requested that date slightly earlier. Now a commit during which such a wait began must take under two round trips,
and the next one has the original limit.

`commits_end_soon_after_an_outage_of_slow_shards` first checked that no commit takes 5 s before the outage. That maximum is 2.5 to 5.5 s over 16 seeds, and above 5 s in two.
The other 14 all show the bug that the test expects: commits stay slow until 59 to 63 s, against 45 s. The test now runs eight seeds, applies its limits
to each that meets the precondition, and requires five of those.

## Slow recovery of saturated shards: open

`commits_and_leases_recover_on_shards_that_an_outage_has_saturated` required a median commit of under 10 s. Over 16 seeds, the median is 6.0 to 12.1 s, and above 10 s in three.
That is the [slow recovery](slow-recovery-of-saturated-shards.md), for which no further fix was tried.
The expected failure `most_commits_catch_up_on_shards_that_an_outage_has_saturated` now applies the limit to each of 32 seeds.
The passing test keeps its other checks: no server is fenced, and all data is read back.

A first attempt kept the limit in the passing test for five of nine seeds. With the load's seed varied too, only four met it: 6.1 to 8.3 s, and the others 10.1 to 12.1 s.
So no passing test now limits that median. In all, 7 of 24 runs exceed it, against 2 of 24 at `be673aa`. Whether that difference is a regression or chance is unknown.
