# A burst of attachments was placed unevenly

**Finder.** The comparison of two builds under the skewed load, by a model: the longest read of 120 `store` volumes on three servers rose from 11-21 to 108-376 ms.

**Cause.** Two of three runs of `bd374b6c` made 2 or 3 `Surplus` moves, and the calmest of them had a read of 335 ms. The benchmark attaches 64 volumes at a time, and a server
reported only the volumes whose acquisition had ended. So all placements within a few round trips chose the same server, and the rebalancing corrected that under load.
Moves do not explain all: two runs without any had reads of 204 and 317 ms, on a busy machine.

**Fix.** A server also reports its running acquisitions, which placement adds to its volumes. Placements that sample the servers in the same instant can still agree.

This was first built as `b0ef6908`, and left out because `no_commit_starves_on_shards_that_an_outage_has_saturated` failed in that build. That test also fails in about one seed of 60 without it.

**Test.** `burst_of_attachments_is_placed_evenly_without_moves`. The benchmark was not repeated with the fix.

**Cost.** One field in each status.
