# A burst of attachments is placed unevenly

**Finder.** The comparison of two builds under the skewed load, by a model: the longest read of 120 `store` volumes on three servers rose from 11-21 to 108-376 ms.

**Cause.** Two of three runs of `bd374b6c` made 2 or 3 `Surplus` moves, and the calmest of them had a read of 335 ms. The benchmark attaches 64 volumes at a time, and a server
reports only the volumes whose acquisition has ended. So, from reading the code, all placements within a few round trips choose the same server, and the rebalancing corrects that under load.
Moves do not explain all: two runs without any had reads of 204 and 317 ms, on a busy machine.

**Attempt, not merged** (`b0ef6908`). Each server also reported its running acquisitions, which placement added to its volumes. In virtual time, 120 attachments at intervals of 2 ms then gave
each of three servers 38 to 42 volumes, in four seeds. But `no_commit_starves_on_shards_that_an_outage_has_saturated` failed in that build, and it is not known whether this change was the cause.
