# Block map: a radix tree of run-encoded pages

**Problem.** The map must open in a constant number of round trips, stay bounded in memory after millions of scattered writes, cost a checkpoint little, and tell garbage collection exactly which segments a root references.

**Choice.** A copy-on-write radix tree instead of the tree of extent pages that was planned first. Blocks are compressed one by one, so each needs its own length anyway, and an extent saves only the offset. A radix tree has no splits or merges, a diff compares slot by slot, and leaves and interior pages have one encoding. I did not build the extent tree.

- The top page and a small segment table are inline in the root page. That saves one round trip at open, and a snapshot's table is one GET.
- The table omits its own pages and the root page, because their sizes would depend on it. The reader adds them from their locations.
- A decoded page is a sorted array of 8-byte entries. A dense array would cost 2 KiB for a leaf with one block, and most leaves of a young volume are nearly empty.
- The writer works level by level. A recursive writer is shorter, but loads the leaves of 80 interior pages in 80 round trips. A test asserts 4 round trips and 3 GETs for a cold checkpoint of 400 blocks scattered over 20 GiB.

**Measured** on a shared 32-core machine with other builds running.

| case | result |
|---|---|
| checkpoint of 600 scattered 24 KiB writes, copied from log entries in the disk cache (7.5 MB stored); in-memory store | 11 to 19 ms, no GET |
| its pages, over 60 such checkpoints, uniform over 20 GiB | 96 kB rising to 206 kB: 1.3% to 2.7% of the blocks |
| time between its yields | p50 48 µs, p99 469 µs, maximum 817 µs |
| sequential write of 4 GiB, half-compressible | 0.53 segment bytes per byte written |
| 2,000,000 random 4 KiB writes over a full 20 GiB volume | 0.69 segment bytes per byte written (the run's total, less 0.53 for its fill; log entries not counted) |

The last row is the worst case: a checkpoint rewrites a whole leaf for about one block. Smaller leaves would reduce that, but add a level. I did not try them.
