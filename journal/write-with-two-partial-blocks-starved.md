# A write with two partial blocks starved

**Found by** seed 302327 at `be673aa`, one of 638 without faults: a request took 600 ms against a limit of 580 ms.

**How it showed.** A TRIM of parts of two blocks waited while two other connections rewrote them. The server had no memory cache.

**Cause.** If either block had changed, both were read and merged again. An uncached read of one could outlast each rewrite of the other,
which the [earlier fix](partial-write-starved.md) does not cover.

**Fix.** A merge whose block is unchanged is kept. Both are still compared under the lock before the write is applied.

**Test.** `partial_write_to_a_rewritten_and_an_uncached_block_does_not_starve` fails without the fix.

**Cost.** One more acquisition of the volume's lock for each repeated merge.
