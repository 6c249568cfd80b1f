# A write to part of a block starved

**Found by** a run without a memory cache, and reproduced in virtual time by a model.

**Symptom.** A 512-byte write got no reply while another connection rewrote its block every 250 ms.

**Cause.** The merge reads the block without the lock, and starts again if it has changed. Each uncached read outlasted a rewrite.

**Fix.** A repeated merge checks every 2 ms for a change, and then restarts at once, while the new content is in the write buffer.
A lock was rejected, since other writes would wait for a GET.

**Test.** `partial_write_does_not_starve_beside_rewrites_of_its_block`.

**Cost.** A timer, only after a first merge has failed.
