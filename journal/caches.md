# Caches: byte ranges that verify themselves

Partly superseded by [Sharing the caches, and warming a new owner](cache-sharing-and-warm-up.md).

**Problem.** One cache must serve 2 KiB blocks of a working set, 4 MiB ranges of a scan, and 10 to 40 MB/s of log entries that are each read once.

**Choice.** Fixed aligned chunks would be simplest, but a 64 KiB chunk fetches 16 times what a scattered read needs. So the index holds arbitrary ranges. Whole ranges pass through a FIFO queue without a copy, and a small read copies its block into `quick_cache`. The disk is two rings, each with a separate directory, so a start reads no data. I did not use `foyer`: it cannot run in the simulator, and it rounds entries up to 4 KiB.

All figures are from a shared 32-core machine, with a load average of 12 for the first two rows and about 60 for the last.

| case | result |
|---|---|
| `VolumeReader::read` of 4 KiB, uniform over 4 MiB, 64 MiB and 1 GiB (the last mostly from the disk cache, in the page cache) | 1.6, 2.6 and 4.7 µs |
| start with an 8 GiB cache file and about 50,000 entries | 52 ms |
| reference load for 80 s, 2 worker threads | 1 block or page from the store, 227,718 from the disk, 47,149 from memory; 0.36 cores, 327 MiB RSS |

**What failed.**
- The disk's write queue was first 48 MiB and dropped new ranges. A burst of 549 MB of checkpoints lost 288 MB, and later reads sent 14,460 GETs. The queue now has the capacity of the memory queue and drops its oldest range, so it shares that queue's buffers. The same burst lost nothing, and 1 GET followed.
- Background reads shared the clients' first-come, first-served GET budget, so 2,000 of them would put a client 8 round trips behind. They now share the prefetch budget.

**Decompression.** `lz4_flex` copies matches with an offset of 2 to 15 byte by byte, which was 13% of the server's profile in a sequential read. Decompressing a block of the benchmark's pattern takes 1.34 µs, against 0.31 µs with liblz4. On an executable they are equal (1.21 and 1.14 µs), and liblz4 compresses more slowly (7.0 against 5.7 µs). I first kept the library, since the gain seemed to belong to the synthetic pattern.

A second comparison used more kinds of data, in µs for each block (the best of 15 passes over 2,000 blocks, at a load average of 35):

| data | decompress, `lz4_flex` 1.0.1 | liblz4 1.10 | compress, `lz4_flex` | liblz4 |
|---|---|---|---|---|
| the benchmark's pattern | 2.43 | 0.30 | 1.81 | 2.94 |
| the `snapdisk` executable | 2.53 | 1.81 | 9.05 | 10.07 |
| an archive of Python's library | 2.04 | 1.51 | 10.05 | 10.09 |
| a SQLite database | 1.45 | 1.51 | 6.81 | 6.72 |

So blocks are now decompressed by liblz4, and still compressed by `lz4_flex`; the format is the same. Most of the gain in the benchmarks is still that of their pattern: real data decompresses up to a quarter faster, and costs about 1.3 µs a block more than the pattern.
