# Three checks that had been loosened after failures

**Found by** a review of the test history, by a model. `3857158` and `8fb89bf` had changed them.

| Check | Loosened form | Now |
|---|---|---|
| The simulator's latency limit without faults | 400 round trips if reads are serial | 100 in every seed, as at first |
| `successive_moves_cause_no_backoff` | No load, and no limit on its stall | The load and the limit of 1 s are back, beside the newer assertion. The longest stall is 347 ms. |
| The release of an idle volume | With small compaction tasks, any new root after 50 s replaced the release, so an endless compaction passed. | The release is always required. |

The first form of the last check was wrong: a volume is not idle during its compaction, and tasks of one segment can take
minutes in total. With such tasks the limit of 100 s now starts again only if the volume has dropped one of the segments that
it had at the start. That set is finite, and the step's limit of 300 s still applies.
