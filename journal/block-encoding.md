# Blocks are compressed and checksummed one by one

**Problem.** Every byte passes through the log, then a checkpoint, and later compaction. Reads are
mostly 4 to 32 KiB.

| Option | Why not, or why |
|---|---|
| Frames of 64 KiB, compressed together | A 4 KiB read fetches, verifies and decompresses 16 times its size. An overwritten block keeps its frame alive, and each copy recompresses. |
| Each 4 KiB block alone | Chosen. A block is fetched alone, and copied between objects as it is. It costs 5 bytes a block, 2 bytes of map, and some compression ratio. |

Only the second was built. The checksum is the content's CRC32C XORed with a hash of the object,
the offset and the block index. A copy therefore verifies once and changes only the XOR term, and a
cache needs no checksum of its own: a stale or misplaced range fails verification like a damaged one.

Because the checksum covers the offset, a log entry's metadata (whose length depends on the
compressed lengths) follows its blocks, and recovery reads an entry's suffix. The sizes come from
the LIST that recovery needs anyway.
