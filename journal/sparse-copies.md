# Copies and discards of sparse volumes

`qemu-img convert` of a nearly empty volume of 256 GiB took 105 s, and so did a TRIM of 2 TiB in pieces. The first guess was a walk
of the block map that is linear in the range. But these clients send one request at a time, and each block status, TRIM and WRITE_ZEROES
waited 50 ms for the store's confirmation. [Confirmations by peers](peer-confirmations.md) removed that wait, and nothing else was changed.

One run each, on a loaded machine, with three servers and a store latency of 50 ms. The new column is a debug build.

| | `1360de2b` | With peers |
|---|---|---|
| Conversion of 256 GiB with one extent to qcow2 | 105 s, in an earlier run | 2.2 s |
| Conversion of 1 GiB with 250 extents | not run | 0.9 s |
| TRIM of 2 TiB in requests of 1 GiB | 716 requests in 40 s | 1.6 s |
| `qemu-img convert -n` of a 20 GiB image with 200 MiB of data into a volume | stopped after 40 s | 2.4 s |

The plain connections of a cluster's only server still wait for the store. Use `snapdisk attach --socket` there.
