# Benchmark data that compresses like real files

## Problem

Half of each sector of the default data is random, and the other half repeats one word. That is the ratio of real files, but LZ4's time
follows the number of its matches, and such a block has eight. So the benchmarks overstated a server's capacity.

## Options

Files cannot be the data: a checker on another machine must generate the same bytes from a write's tag and offset.
`--file-like` instead copies each block from a generated corpus of 1 MiB, in which 0 to 7 random bytes alternate with copies of 4 to 20 recent ones.
The tag and the offset select the position, and each sector keeps its header.

Each row of files has 3,000 random blocks of a Debian system, weighted by file size. Times are the best of five passes of `lz4_flex` on a loaded AMD EPYC virtual machine.

| Data | µs for each 4 KiB block | Compressed share |
|---|---|---|
| `/usr/bin`; `/usr/lib`; `/usr/share` | 6.9; 5.4; 5.9 | 0.61; 0.59; 0.61 |
| `/usr/include` | 5.5 | 0.39 |
| The default | 1.7 | 0.53 |
| **Up to 7 literals, and copies of up to 20 bytes** | 7.5 | 0.54 |
| Up to 6 literals, and copies of up to 14 bytes (an earlier run, with 6.6 for `/usr/bin`) | 9.2 | 0.61 |

The chosen data is 10% to 40% slower than the files, so it errs toward a lower capacity. The default is unchanged, so that earlier figures stay comparable.
