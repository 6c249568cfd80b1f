# A write to part of a block starved

**Found by** a run without a memory cache, and reproduced in virtual time by a model.

**Symptom.** A 512-byte write got no reply while another connection rewrote its block every 250 ms.

**Cause.** The merge reads the block without the lock, and starts again if it has changed. Each uncached read outlasted a rewrite.

**Fix.** A repeated merge checks every 2 ms for a change of its block, and then restarts at once, while the new content is in the write buffer.
A lock was rejected, since other writes would wait for a GET.

**A withdrawn attempt** restarted the merges of both ends of a write, which cancelled the read of the unchanged one. One of 300 simulation seeds then had
a request of 180.8 ms against a limit of 180 ms, which was not diagnosed. Now only a merge that is already invalid is cancelled.

**Test.** `partial_write_does_not_starve_beside_rewrites_of_its_block`.

**Cost.** A timer for each contended merge.
