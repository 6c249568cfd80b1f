# Compaction rewrites snapshots, not only the head

**Problem.** With 30 nightly snapshots, stored bytes should stay within 1.5 times the unique live
bytes after 60 days, at 1% to 30% daily churn. The first plan moved only the head's blocks, and had
rejected relocation beneath snapshots because forks point straight at segments.

**Method.** `crates/maintenance/tests/life_cycle/history.rs` runs the production engine, schedule and
collector in virtual time: a full 16 MiB volume without compression, 512 KiB segments, three write
sessions a day with a collection after each, for 150 days, one seed. Unique bytes count distinct
block versions and no map pages. All retained snapshots are read back at the end. *Uniform* and
*skewed* write single blocks; *extents* writes runs of 1 to 64. The columns are the daily churn.

## First attempt: move the head only (commit c7ed41f)

A segment that a snapshot references stays until that snapshot expires, so each moved block is
stored twice for 30 days. *Fixed* uses one threshold of live bytes for all segments. The others treat
segments that no snapshot references (*unshared*) separately. *Adaptive* multiplies 0.67 by the
head's share of the unique bytes, which fits the optimum of a steady-state model of uniform churn
(0.5, 0.34, 0.18 and 0.09 at 1%, 3%, 10% and 30%).

Each cell: ratio on day 60 / **mean** ratio of days 61 to 150 / bytes copied per byte written.

| Uniform | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.41 / 1.99 / 0.00 | 1.62 / 2.48 / 0.00 | 1.73 / 2.70 / 0.00 | 1.85 / 2.82 / 0.00 | 1.94 / 2.29 / 0.00 | 1.67 / 1.70 / 0.00 |
| fixed 0.25 | 1.41 / 2.05 / 0.27 | 1.66 / 2.21 / 0.36 | 1.99 / 2.11 / 0.37 | 1.77 / 1.89 / 0.36 | 1.64 / 1.65 / 0.35 | 1.52 / 1.52 / 0.31 |
| fixed 0.5 | 1.52 / 2.06 / 1.33 | 2.31 / 2.19 / 1.35 | 2.07 / 2.20 / 1.29 | 2.10 / 2.12 / 1.16 | 1.98 / 1.98 / 1.05 | 2.07 / 2.06 / 0.92 |
| fixed 0.75 | 2.02 / 2.29 / 4.19 | 2.74 / 2.88 / 4.04 | 3.02 / 3.08 / 3.74 | 3.31 / 3.31 / 3.42 | 3.32 / 3.36 / 2.97 | 3.51 / 3.53 / 2.52 |
| unshared 0.75 only | 1.41 / 1.98 / 0.10 | 1.61 / 2.40 / 0.35 | 1.73 / 2.64 / 0.26 | 1.85 / 2.81 / 0.01 | 1.88 / 2.24 / 0.04 | 1.68 / 1.70 / 0.02 |
| unshared 0.75, shared 0.25 | 1.41 / 2.01 / 0.55 | 1.63 / 2.03 / 0.77 | 1.96 / 1.97 / 0.65 | 1.75 / 1.84 / 0.42 | 1.57 / 1.58 / 0.39 | 1.50 / 1.50 / 0.35 |
| unshared 0.75, shared adaptive | 1.46 / 1.91 / 1.04 | 1.92 / 1.95 / 1.00 | 2.03 / 1.95 / 0.74 | 1.71 / 1.86 / 0.40 | 1.57 / 1.55 / 0.27 | 1.37 / 1.38 / 0.13 |
| unshared 0.9, shared adaptive | 1.44 / 1.83 / 1.39 | 1.86 / 1.83 / 1.57 | 1.92 / 1.77 / 1.51 | 1.58 / 1.66 / 1.26 | 1.52 / 1.52 / 0.45 | 1.26 / 1.27 / 0.70 |

| Skewed | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.40 / 1.96 / 0.00 | 1.63 / 2.49 / 0.00 | 1.75 / 2.77 / 0.00 | 1.89 / 3.07 / 0.00 | 2.05 / 3.04 / 0.00 | 2.27 / 2.34 / 0.00 |
| fixed 0.25 | 1.41 / 1.94 / 0.16 | 1.70 / 2.32 / 0.34 | 1.91 / 2.22 / 0.35 | 2.13 / 2.04 / 0.35 | 1.75 / 1.80 / 0.35 | 1.67 / 1.67 / 0.31 |
| fixed 0.5 | 1.58 / 2.00 / 1.22 | 2.22 / 2.20 / 1.29 | 2.36 / 2.20 / 1.26 | 2.09 / 2.19 / 1.14 | 2.08 / 2.09 / 1.04 | 2.26 / 2.25 / 0.92 |
| fixed 0.75 | 2.32 / 2.18 / 3.82 | 2.76 / 2.70 / 3.84 | 2.84 / 2.98 / 3.62 | 3.29 / 3.32 / 3.39 | 3.54 / 3.50 / 2.93 | 3.44 / 3.45 / 2.45 |
| unshared 0.75 only | 1.40 / 1.95 / 0.08 | 1.59 / 2.35 / 0.40 | 1.71 / 2.60 / 0.50 | 1.86 / 2.98 / 0.32 | 1.97 / 2.94 / 0.04 | 1.97 / 2.03 / 0.24 |
| unshared 0.75, shared 0.25 | 1.41 / 1.87 / 0.46 | 1.64 / 2.14 / 0.74 | 1.84 / 2.02 / 0.74 | 2.05 / 1.90 / 0.59 | 1.66 / 1.72 / 0.39 | 1.52 / 1.50 / 0.53 |
| unshared 0.75, shared adaptive | 1.47 / 1.86 / 1.11 | 1.68 / 1.97 / 1.02 | 1.77 / 1.98 / 0.88 | 1.97 / 1.93 / 0.58 | 1.67 / 1.74 / 0.28 | 1.40 / 1.43 / 0.33 |
| unshared 0.9, shared adaptive | 1.43 / 1.79 / 1.47 | 1.57 / 1.88 / 1.51 | 1.67 / 1.86 / 1.42 | 1.85 / 1.76 / 1.28 | 1.56 / 1.61 / 0.89 | 1.32 / 1.32 / 0.90 |

| Extents | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.38 / 1.71 / 0.00 | 1.46 / 1.78 / 0.00 | 1.52 / 1.85 / 0.00 | 1.72 / 2.06 / 0.00 | 1.83 / 1.85 / 0.00 | 1.96 / 1.92 / 0.00 |
| fixed 0.25 | 1.38 / 1.44 / 0.12 | 1.50 / 1.43 / 0.13 | 1.54 / 1.40 / 0.15 | 1.51 / 1.48 / 0.17 | 1.53 / 1.46 / 0.19 | 1.65 / 1.63 / 0.26 |
| fixed 0.5 | 1.46 / 1.32 / 0.40 | 1.48 / 1.38 / 0.45 | 1.56 / 1.42 / 0.49 | 1.60 / 1.58 / 0.61 | 1.70 / 1.70 / 0.64 | 2.10 / 2.06 / 0.77 |
| fixed 0.75 | 1.54 / 1.52 / 1.11 | 1.69 / 1.67 / 1.30 | 1.86 / 1.91 / 1.52 | 2.09 / 2.19 / 1.76 | 2.27 / 2.27 / 1.71 | 2.38 / 2.34 / 1.77 |
| unshared 0.75 only | 1.33 / 1.63 / 0.02 | 1.42 / 1.73 / 0.03 | 1.48 / 1.86 / 0.04 | 1.65 / 1.89 / 0.10 | 1.64 / 1.76 / 0.16 | 1.50 / 1.51 / 0.34 |
| unshared 0.75, shared 0.25 | 1.43 / 1.41 / 0.15 | 1.49 / 1.39 / 0.16 | 1.49 / 1.39 / 0.19 | 1.46 / 1.44 / 0.27 | 1.48 / 1.38 / 0.33 | 1.36 / 1.37 / 0.53 |
| unshared 0.75, shared adaptive | 1.21 / 1.32 / 0.24 | 1.44 / 1.37 / 0.24 | 1.54 / 1.41 / 0.23 | 1.43 / 1.44 / 0.24 | 1.47 / 1.38 / 0.26 | 1.35 / 1.32 / 0.37 |
| unshared 0.9, shared adaptive | 1.46 / 1.33 / 0.24 | 1.51 / 1.41 / 0.26 | 1.49 / 1.40 / 0.26 | 1.40 / 1.43 / 0.35 | 1.39 / 1.36 / 0.42 | 1.24 / 1.24 / 0.64 |

I expected the adaptive threshold to come close to 1.5: the model gave 1.25 to 1.58. It was the best
of these overall, and was about enough for extents, but scattered writes at 2% to 5% stayed near 1.9. The
model had left out the dead map pages and partly dead checkpoints that snapshots keep. No threshold
helps: waiting keeps dead blocks, and copying duplicates live ones. The most eager fixed threshold
was usually the worst, as predicted.

## Chosen: give the snapshots new roots

The roots are rebuilt oldest first, each from the previous new root and the difference of the two
old ones, so a live block is copied once and the segment is freed at once. The objections to this
turned out to have small answers:

- **Forks.** A pin names a root, not a snapshot. The old root stays listed as a retired entry, and
  the existing protocol drops it only if no fork has pinned it. Pinned segments are not selected.
- **Readers.** A snapshot read that misses a segment looks the same snapshot up in the manifest.
- **The watermark.** The uploads happen outside the commit lock, so an allocator holds it back.

The first parameter is the live share below which a segment is sparse. The second is the dead share
of the volume at which its snapshots are rewritten; it exists because each rewrite also writes the
changed map pages of every snapshot again.

Each cell: ratio on day 60 / **maximum** ratio of days 61 to 150 / bytes copied per byte written.

| Uniform | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.41 / 2.59 / 0.00 | 1.62 / 3.34 / 0.00 | 1.73 / 3.58 / 0.00 | 1.85 / 3.42 / 0.00 | 1.94 / 2.46 / 0.00 | 1.67 / 1.79 / 0.00 |
| 0.75, never | 1.41 / 2.56 / 0.10 | 1.61 / 3.19 / 0.35 | 1.73 / 3.45 / 0.26 | 1.85 / 3.37 / 0.01 | 1.88 / 2.42 / 0.04 | 1.68 / 1.78 / 0.02 |
| 0.5, 0.15 | 1.41 / 1.83 / 0.63 | 1.62 / 1.69 / 0.78 | 1.44 / 1.58 / 0.76 | 1.31 / 1.47 / 0.65 | 1.25 / 1.29 / 0.55 | 1.12 / 1.27 / 0.25 |
| 0.75, 0.05 | 1.15 / 1.28 / 3.51 | 1.22 / 1.28 / 3.24 | 1.25 / 1.30 / 2.51 | 1.22 / 1.25 / 2.18 | 1.09 / 1.12 / 1.84 | 1.11 / 1.15 / 0.97 |
| **0.75, 0.15** | 1.12 / 1.34 / 2.65 | 1.23 / 1.34 / 2.48 | 1.26 / 1.37 / 1.91 | 1.17 / 1.32 / 1.75 | 1.09 / 1.21 / 1.06 | 1.11 / 1.25 / 0.40 |
| 0.75, 0.25 | 1.16 / 1.42 / 2.35 | 1.37 / 1.40 / 2.07 | 1.22 / 1.43 / 1.88 | 1.33 / 1.41 / 1.14 | 1.10 / 1.32 / 0.65 | 1.31 / 1.35 / 0.26 |
| 0.85, 0.15 | 1.23 / 1.25 / 4.09 | 1.16 / 1.22 / 4.13 | 1.21 / 1.23 / 4.15 | 1.19 / 1.25 / 2.49 | 1.09 / 1.20 / 1.17 | 1.05 / 1.18 / 0.68 |
| 0.85, 0.25 | 1.13 / 1.32 / 3.63 | 1.09 / 1.30 / 3.36 | 1.16 / 1.32 / 2.57 | 1.31 / 1.34 / 1.77 | 1.12 / 1.31 / 0.73 | 1.24 / 1.27 / 0.53 |

| Skewed | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.40 / 2.54 / 0.00 | 1.63 / 3.36 / 0.00 | 1.75 / 3.76 / 0.00 | 1.89 / 4.14 / 0.00 | 2.05 / 3.53 / 0.00 | 2.27 / 2.51 / 0.00 |
| 0.75, never | 1.40 / 2.51 / 0.08 | 1.59 / 3.10 / 0.40 | 1.71 / 3.44 / 0.50 | 1.86 / 4.02 / 0.32 | 1.97 / 3.49 / 0.04 | 1.97 / 2.17 / 0.24 |
| 0.5, 0.15 | 1.40 / 1.79 / 0.77 | 1.50 / 1.72 / 0.71 | 1.62 / 1.64 / 0.72 | 1.34 / 1.51 / 0.65 | 1.28 / 1.36 / 0.62 | 1.25 / 1.37 / 0.34 |
| 0.75, 0.05 | 1.29 / 1.31 / 3.52 | 1.23 / 1.28 / 2.95 | 1.20 / 1.28 / 2.47 | 1.24 / 1.27 / 2.18 | 1.17 / 1.18 / 1.89 | 1.09 / 1.13 / 1.31 |
| **0.75, 0.15** | 1.27 / 1.35 / 2.27 | 1.26 / 1.33 / 2.25 | 1.18 / 1.35 / 2.05 | 1.32 / 1.35 / 1.71 | 1.17 / 1.26 / 1.25 | 1.09 / 1.23 / 0.67 |
| 0.75, 0.25 | 1.40 / 1.46 / 1.73 | 1.30 / 1.42 / 1.94 | 1.20 / 1.41 / 1.74 | 1.32 / 1.42 / 1.42 | 1.20 / 1.34 / 0.83 | 1.29 / 1.32 / 0.51 |
| 0.85, 0.15 | 1.22 / 1.24 / 3.67 | 1.22 / 1.23 / 3.80 | 1.17 / 1.23 / 3.78 | 1.11 / 1.25 / 2.69 | 1.13 / 1.22 / 1.54 | 1.03 / 1.16 / 1.07 |
| 0.85, 0.25 | 1.14 / 1.32 / 3.21 | 1.07 / 1.31 / 3.04 | 1.13 / 1.31 / 2.60 | 1.24 / 1.33 / 1.93 | 1.17 / 1.31 / 1.09 | 1.16 / 1.28 / 0.88 |

| Extents | 1% | 2% | 3% | 5% | 10% | 30% |
|---|---|---|---|---|---|---|
| none | 1.38 / 1.94 / 0.00 | 1.46 / 2.00 / 0.00 | 1.52 / 2.06 / 0.00 | 1.72 / 2.24 / 0.00 | 1.83 / 1.93 / 0.00 | 1.96 / 2.01 / 0.00 |
| 0.75, never | 1.33 / 1.83 / 0.02 | 1.42 / 1.95 / 0.02 | 1.48 / 2.10 / 0.04 | 1.65 / 2.09 / 0.10 | 1.64 / 1.81 / 0.15 | 1.50 / 1.63 / 0.34 |
| 0.5, 0.15 | 1.19 / 1.36 / 0.23 | 1.26 / 1.38 / 0.27 | 1.31 / 1.34 / 0.30 | 1.19 / 1.31 / 0.37 | 1.21 / 1.30 / 0.32 | 1.28 / 1.39 / 0.29 |
| 0.75, 0.05 | 1.05 / 1.11 / 0.80 | 1.04 / 1.11 / 0.90 | 1.08 / 1.11 / 0.96 | 1.10 / 1.10 / 1.07 | 1.10 / 1.11 / 0.99 | 1.06 / 1.11 / 0.92 |
| **0.75, 0.15** | 1.06 / 1.20 / 0.53 | 1.17 / 1.20 / 0.63 | 1.06 / 1.20 / 0.66 | 1.10 / 1.19 / 0.78 | 1.16 / 1.20 / 0.63 | 1.10 / 1.22 / 0.59 |
| 0.75, 0.25 | 1.09 / 1.30 / 0.40 | 1.19 / 1.29 / 0.43 | 1.27 / 1.29 / 0.48 | 1.17 / 1.29 / 0.58 | 1.27 / 1.30 / 0.49 | 1.29 / 1.32 / 0.48 |
| 0.85, 0.15 | 1.02 / 1.18 / 0.69 | 1.16 / 1.18 / 0.84 | 1.07 / 1.18 / 0.87 | 1.05 / 1.17 / 0.97 | 1.14 / 1.18 / 0.87 | 1.02 / 1.17 / 0.79 |
| 0.85, 0.25 | 1.13 / 1.28 / 0.58 | 1.23 / 1.27 / 0.62 | 1.27 / 1.26 / 0.70 | 1.14 / 1.27 / 0.75 | 1.19 / 1.28 / 0.63 | 1.26 / 1.27 / 0.65 |

0.75 and 0.15 never exceeded 1.37 from day 60 on. The second parameter at 0.25 copies 10% to 35%
less, but reaches 1.46, which leaves little slack. A first parameter of 0.85 copies up to twice as
much for about 0.1.

**Cost.** At low scattered churn it copies about 2.5 bytes per byte written, against 1 for the
adaptive threshold. Snapshots are no longer immutable as stored, only in content, which makes this
the code that most deserves distrust; the simulator's store checks it at each commit.

**A larger volume.** The chosen policy on 512 MiB, with the default segments of 16 MiB, for 90 days and
one seed (`measure_large_volume`). The cells are as above, with the maximum of days 61 to 90.

| Writes | 1% | 3% | 10% | 30% |
|---|---|---|---|---|
| Uniform | 1.13 / 1.34 / 1.28 | 1.06 / 1.22 / 1.66 | 1.06 / 1.19 / 0.82 | 1.11 / 1.24 / 0.35 |
| Skewed | 1.29 / 1.34 / 1.17 | 1.22 / 1.29 / 1.11 | 1.13 / 1.24 / 0.98 | 1.13 / 1.23 / 0.57 |
| Extents | 1.11 / 1.26 / 0.70 | 1.09 / 1.24 / 1.02 | 1.05 / 1.21 / 0.78 | 1.06 / 1.19 / 0.47 |

**Not tried.** Separating hot and cold blocks into different segments, and volumes of 20 GiB.
