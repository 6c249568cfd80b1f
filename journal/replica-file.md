# The replica file

## Problem

A server holds about three replicas: its own and those of two peers. At the reference load each receives 800
records a second, and every flush waits for the slowest of three fsyncs. The cost follows the number of writes,
fsyncs and thread switches, not the bytes.

## Options for the write path

`cargo run --release -p snapdisk-replica --example measure_disk -- DIRECTORY SECONDS` appends 13 KB records to three
replicas, 2,400 a second in all, and times each from its append to its fsync. Each row differs from the first in one
respect. The variants ran alternately, three times each, and the table has the ranges. Cores include the generator.

These runs measured 1 s each, in a build with `opt-level = 1`, on an AMD EPYC virtual machine with ext4 on a virtio
disk, while compilers loaded it. So the medians give an order, and the p99 (0.6 to 15 ms) was noise.

| Variant | p50, ms | Cores |
|---|---|---|
| **Chosen**: one file, direct I/O and `fdatasync`, on a thread of its own | 0.27 to 0.31 | 0.37 to 0.39 |
| A file, a thread and an fsync for each replica | 0.40 to 0.43 | 0.54 to 0.63 |
| A file that keeps growing | 0.66 to 0.79 | 0.42 to 0.44 |
| Writes through the page cache | 0.29 to 0.31 | 0.39 |
| `O_DSYNC` in place of `fdatasync` | 0.24 to 0.31 | 0.34 to 0.37 |
| A task that hands each commit to the blocking pool (the first version) | 0.42 to 0.52 | 0.46 to 0.53 |
| A delay before each write, to at most one a millisecond | 1.65 to 1.68 | 0.23 to 0.26 |

Repeated in a release build on 2 cores of an otherwise idle virtual machine, with three alternating runs of 5 s:

| Variant | p50, ms | p99, ms | Cores |
|---|---|---|---|
| **Chosen** | 0.32 to 0.33 | 0.89 to 1.02 | 0.38 |
| A file for each replica | 0.35 to 0.38 | 0.87 to 0.90 | 0.44 to 0.45 |
| A growing file | 0.74 to 0.89 | 1.61 to 2.40 | 0.42 to 0.43 |
| The page cache | 0.34 to 0.39 | 0.92 to 1.77 | 0.40 to 0.41 |
| `O_DSYNC` | 0.30 to 0.33 | 0.83 to 0.98 | 0.36 to 0.37 |
| The blocking pool | 0.39 to 0.58 | 1.71 to 1.77 | 0.43 to 0.49 |
| A delay before each write | 1.66 to 1.68 | 2.39 to 2.51 | 0.22 to 0.28 |

- **One file.** The frames of all replicas are interleaved, so a group commit is one write and one fsync. The price is
  that replicas share extents: one that is not trimmed holds the space of records that the others have trimmed, until
  its log is closed. A full file costs only latency, since commits then go through the store.
- **Reuse in place of preallocation.** Growth more than doubles the median, because the fsync also commits the
  filesystem's journal. `fallocate` was not tried: its extents need a metadata update at their first write too.
  Writing the whole budget would delay the first start. The allocator takes the lowest free extent instead, so the
  file grows only to its working set. The budget is thus a limit and not a reservation.
- **Direct I/O** made no measurable difference here. It stays because a seal then verifies the disk and not the page
  cache, and because the backlog of a store outage does not evict the disk cache's pages.
- **`O_DSYNC`** made none either. It may on a device with FUA writes, which was not available.
- **Pacing** saves a third of the processor time, and spends most of the 2 ms that a commit may take. The variant
  waits after it has formed the group, which overstates its latency by up to 1 ms.

In a 6 s `perf` profile of one of three servers at the reference load (release build, the same loaded machine, 0.58
cores), the writer thread had 21% of the samples, four fifths of them in the kernel. The largest user-space item of that
thread was the CRC, at 1.3% of the server. What is left to save is the number of thread switches and device requests.

## Decisions that were reasoned, and tested under simulated power loss

- **An extent is reused only after a catalog with the new trim points is fsynced.** Otherwise a restart could not tell
  a trimmed record from a damaged one. Returning the records after a gap is wrong too: that copy has the highest last
  number, so a takeover would select it over an intact one.
- **Each frame repeats its replica's trim point and durable end.** The first lets a slow peer skip records that the
  store already has. The second lets a restarted member know that it has lost records, so that a takeover with only
  such copies reports a loss.
- **The owner has a window of 4 MiB, and the member always reads.** With TCP's flow control alone, the trim that frees a
  full file would wait behind the records that need the space.
- **A seal responds only after the member's grant has expired**, so no taker can omit that wait.
- **Only the server with the member's name and address may answer that it has no such replica.** Any other server at
  a reused address would count as one of the three responses, and as a lost disk. A copy is accepted from any server of
  the cluster, since its checksums cover the replica's random identifier.
- **A stream first never reconnected**, since the owner can form a new set. It cannot in a store outage, so streams now
  [resume](replicated-outages.md#broken-streams).

## Mistakes

- A scan that could read neither catalog slot started again at generation 1, and a later scan then preferred the old
  slot. The first catalog now replaces both.
- A seal had one timeout of 120 s, for the verification of a large replica, so a paused member held its taker for that
  long. The member now sends heartbeats meanwhile.
