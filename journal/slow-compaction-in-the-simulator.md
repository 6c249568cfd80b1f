# A simulated compaction outlasted the check of idle releases

**Found by** seed 221343 of a development build, one of 1,509 without faults: "no unattended_release".

**How it showed.** A fork copied its inherited segments. With the seed's `segment_bytes` of 1 and `max_task_segment_count` of 1, its 235
segments were rewritten one at a time beneath its snapshots, in about 8 s each. Without the check's limits, the volume was released after 1,273 s.

**Cause.** The small tasks, which only the simulator has, multiply a waste of the system. At `be673aa`:

- All four servers planned compactions of the volume. Each keeps its own bound on the candidates, so it takes the others' output for new segments.
- A scheduled snapshot during a rewrite got a root of its own, which changed the count of distinct roots, and so reset that bound.
- The copy ended at 429 s, and rewrites of its output at 647 s. The volume then stayed in use without a new root, probably for the
  tasks of older plans; that was not traced.

**The check** had one error: the roots that a compaction replaces stay until its collection ends, and hid its progress. Now only the head and
the live snapshots count. The limit of 100 s starts again only if they have dropped an initial segment, and a root was written in the last 50 s.

**A failed attempt** extended the step's limit of 300 s by those restarts. The seed then failed at 560 s, since no initial segment was dropped any more.
So that limit is unchanged.

**Fix**, later: the manifest keeps the bound, as `compaction_bound`.

**Test.** `servers_do_not_repeat_each_others_compactions`.

## The same in another step

Seed 257 at `4f6ed1d4` failed with "the restore of a backup timed out". After the restore, one volume was compacted from second 220 to 378, in steps of 7.4 s. The seed was first made
an expected failure, with the wrong guess that a history rewrite was slow. A trace of its GETs showed that the volume had no snapshot, and three causes:

- **The work was useless.** With `segment_bytes` of 1, each page has its own segment, such as 41 bytes after a header of 16. The policy counted the header as garbage, so such a segment
  was sparse although all of it was live, and its copy was sparse again.
- The same 32 map pages were read four times for each commit, probably by the tasks of concurrent collections.
- Two GETs were in flight at a time. The seed's latency of 50 to 150 ms is mostly above a quarter of its request timeout of 300 ms, which counts as congestion.

**Fix.** The header no longer counts. The other two causes stay: the second needs concurrent collections of one volume, and the third is the intended reaction to those settings.
With default settings, only a volume with thousands of segments below 64 bytes had the useless work.

**Test.** `header_of_a_small_segment_is_not_garbage`. Seed 257 is in CI's range again, with the same limit. The fix also changes that seed's history, so its pass alone proves little.
