# A simulated compaction outlasted the check of idle releases

**Found by** seed 221343 of a development build, one of 1,509 without faults: "no unattended_release".

**Cause.** A fork copied its inherited segments. With the seed's `segment_bytes` of 1 and `max_task_segment_count` of 1, its 235
segments were rewritten one at a time beneath its snapshots, in about 8 s each. Without the check's limits, the volume was released after 1,273 s.

**Fix, in part.** The check's limit of 100 s starts again if the volume drops one of its initial segments. But the roots that a compaction
replaces stay until its collection ends, and they counted too. Now only the head and the live snapshots count. That set is still finite.

**What remains.** The seed then exceeds the step's limit of 300 s, which is unchanged. Only the simulator has such small tasks.
