# A simulated compaction outlasted the check of idle releases

**Found by** seed 221343 of a development build, one of 1,509 without faults: "no unattended_release". This is still open.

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

**Left to try**, for lack of time: let the owner keep the bound, and count roots by their content.

**Test.** `servers_do_not_repeat_each_others_compactions`, an expected failure, shows the first cause.

**The same in another step.** Seed 257 at `4f6ed1d4` failed with "the restore of a backup timed out". After the restore, one volume with segments of 1 byte and tasks of three segments was rewritten from
second 220 to 378, in steps of 7.4 s, and the step was verifying snapshots at its limit. The cost of each task was not traced. That seed is now the expected failure `seed_with_a_slow_history_rewrite_passes`, and the other 999 must pass. The limit is unchanged.
