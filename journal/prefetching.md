# Prefetching: readahead, clusters and the working set

Partly superseded by [Sharing the caches, and warming a new owner](cache-sharing-and-warm-up.md).

**Problem.** A miss costs 50 ms, or 100 ms with its leaf. A scan and a cold start need hundreds of MiB ahead of time, while uniformly random reads must not pay for that.

Method: `snapdisk bench` against `snapdisk store` at 50 ms, half-compressible data, 8 worker threads, a restarted server with an empty cache for each run, and the versions alternating. *Aged* is a full 20 GiB volume after 2,000,000 random 4 KiB writes. The machine's 32 cores were shared, with a load average of 35 to 118. So only figures of one comparison are comparable, and those that the CPU limits are too low.

## Cold sequential read, MiB/s

| change | new volume, before | after | aged, before | after |
|---|---|---|---|---|
| read map pages a window further ahead than blocks (2 GiB; two runs each) | 614, 616 | 926, 983 | 568, 581 | 772, 815 |
| size the window by stored bytes: 80 to about 150 MiB (4 GiB) | 831, 720, 720 | 1,014, 739, 744 | 623, 513, 634 | 936, 624, 666 |

I had sized the window for one round trip, but each step took two: leaves, then blocks. The first change also made the planning of a prefetch cheaper, which I did not measure separately. The second cut the aged volume's GETs from 20,000 to 12,000, since a longer step takes more blocks from each segment. On the aged volume, overwritten blocks within the ranges raise the fetched bytes from 2.3 to 3.2 GB.

The first window was as large as the memory queue. With those overwritten blocks it evicted its own unread data, and a simulated scan of 128 MiB took 106 round trips. With a larger queue and a window of 5/8 of it, the test's bound of 16 holds.

## Cold sequential read of a volume that was aged by bulk writes

On a quiet machine, the aged volume gave only 275 MiB/s, with a p50 of 62 ms for each 1 MiB read, against 1,400 to 1,500 MiB/s for a new volume. The cause is the number of GETs. Fast random writes are uploaded as bulk segments (about 2,100 PUTs here), each with blocks from the whole volume. A readahead step needs only a few blocks from each, and the background budget allows 384 GETs in flight, or 7,700 a second. So readahead fell behind, and the reads fetched 40% of the bytes themselves. The volume of the table above needed only 12,000 GETs; I did not find out why its layout differed.

A segment is sorted by address, so the bytes after those blocks belong to later steps. If a step needs more than 96 GETs, each is now extended to 64 KiB. The 4 GiB were read from one aged volume, with 4 cores for the server, a load average of 20 to 60, and the versions alternating:

| version | MiB/s | p50 | GETs | fetched | of that, on demand |
|---|---|---|---|---|---|
| exact ranges | 206, 279, 273 | 62 to 70 ms | 143,000 to 145,000 | 2.9 GiB | 0.9 to 1.3 GB |
| extended to 64 KiB | 519, 516, 498, 530 | 22 to 24 ms | 24,000 to 25,000 | 3.2 GiB | 0.06 to 0.10 GB |

The first version was an older build, so other changes lie between the two. The server now uses 3 of its 4 cores, and the disk cache drops 140 to 190 MB of its writes; I did not profile either, or try other lengths. The additional bytes exceed the memory queue, so a server without a disk cache does not extend its GETs. The 1,000 dependent reads below took 2.4 s and fetched 374 MiB on this volume.

### Longer GETs, and a disk that keeps up

The layout that needed fewer GETs was probably a compacted one: between two of my runs, background compaction cut the fetched bytes from 3.1 to 2.3 GiB. The runs below prevent it with `--compaction-rate 1KiB`. Only the 4 GiB that they read were filled, and the 2,000,000 writes cover 20 GiB.

A step that needed at most 96 GETs sent exact ones, so 21,000 GETs remained, each with 256 KiB of the budget. Now a short GET is extended by the factor by which the stream's window would exceed the step if memory did not limit it. My first version stopped at 256 KiB and was *worse* on a busy machine: 278 against 374 MiB/s, with 40,000 GETs. All segments' extensions ran out together, the burst evicted the window from memory, and the disk's queue dropped 1.8 GB. On an idle machine with 8 server cores, one run each:

| mean extended length | random length | long ranges skip the disk | MiB/s | GETs | dropped by the disk |
|---|---|---|---|---|---|
| the earlier rule | | | 979 | 21,400 | 0 |
| 64 KiB | no | no | 853 | 21,500 | 35 MiB |
| 128 KiB | yes | no | 676 | 15,700 | 247 MiB |
| 256 KiB | yes | no | 767 | 11,600 | 242 MiB |
| 64 KiB | yes | yes | 1,001 | 19,300 | 0 |
| 128 KiB | yes | yes | 1,068 | 12,100 | 0 |
| the same with a window of 4/8 | yes | yes | 1,027 | 12,000 | 0 |

So longer GETs alone gain nothing. The slow runs are those in which the disk dropped extensions to write the scan's long ranges, which are read from memory anyway. These now skip the disk, but only while its queue is a quarter full, so that a disk that keeps up still caches a scan. Alternating, with liblz4 in both:

| version | MiB/s | GETs | fetched | dropped by the disk |
|---|---|---|---|---|
| before | 876, 950, 814 | 21,200 to 21,700 | 3.2 GiB | 18 to 51 MiB |
| after | 1,117, 1,091, 1,123 | 11,900 to 12,000 | 3.1 GiB | 0 |

At a load average of 111, one run each gave 459 and 698 MiB/s, with 29,900 and 12,600 GETs.

The queue's length alone was the wrong test. In virtual time, a window arrives at once, so even an infinitely fast disk missed 30% of a scan. The disk now counts as busy only if its queue has also not been empty for 100 ms.

## 1,000 dependent reads within 512 MiB of the aged volume

| version | seconds | fetched | GETs |
|---|---|---|---|
| cluster prefetch, unpaced | 2.2, 4.5, 25.0 | 378 MiB | 740 to 1,120 |
| paced by the disk's write queue | 2.6, 3.0, 2.4 | 378 MiB | 670 to 1,020 |
| with a recorded working set | 0.50, 0.50, 0.56 | 2.9 MiB, for 3.9 MiB read | 1,055 |

The first measurement of the unpaced version was 2.5 s, and I took it for done. Repeats took up to 25 s: the prefetch is larger than the memory, a busy disk dropped up to 181 MB of it, and a range was never prefetched twice. It now waits for the disk, and a miss in a prefetched range allows another prefetch. Incompressible data was not measured; with its overwritten blocks it would fetch about twice as much.

A large cluster needs *dependent* misses. Without that condition, 40 cold volumes with Zipf reads could each prefetch their hottest 512 MiB beside the commits. That is reasoning, not a measurement.

## Starting Python from a cold fork of an ext4 volume

Without a recorded working set, in the User-mode Linux guest, with a debug build and a load average of 50 to 70:

| longest gap between dependent misses | seconds | fetched | GETs |
|---|---|---|---|
| 5 ms | 4.5, 4.8, 5.2 | 13 MiB | 124 to 138 |
| 25 ms | 3.0, 3.2, 2.9 | 19 MiB | 64 to 80 |

I had chosen 5 ms with `snapdisk bench`, which sends its next read at once. A real program computes and reads cached blocks in between. A longer gap also counts more independent misses as dependent by chance; I did not measure that cost.

## 2,000 uniform reads of the aged volume, at depth 32

| version | seconds | p50 | GETs | fetched per read |
|---|---|---|---|---|
| each page alone | 6.6, 6.6, 6.5 | 103 ms | 4,030 | 4 kB |
| with the sibling pages in the same 64 KiB | 4.8, 4.8, 4.8 | 53 ms | 2,900 | 23 kB |

The extra bytes end once the map is cached. The cluster rules fetched under 1 MB in each of these runs.

## Four cold starts at once, beside the reference load

`cold-start --volumes 4 --mixed-sizes --request-size 128KiB` on full 1 GiB volumes after 100,000 random writes each, with 2 cores
for the server on an 8-core virtual machine. Each run fetches 1.5 GiB. The time is that of the slowest volume. The first three rows
were switches in one build and ran alternately, as did the last two.

| cluster prefetches run on | seconds | the other volumes' commit p99, ms |
|---|---|---|
| the request threads | 4.4, 3.8, 3.7 | 100, 90, 95 |
| the auxiliary thread | 3.4, 4.8, 4.8 | 75, 77, 118 |
| **the background thread** | 3.8, 5.0, 4.7 | 75, 77, 76 |
| the request threads, at 9dea559 | 4.1, 4.3, 3.9 | 141, 118, 118 |
| the background thread, at 27ccf75 | 6.7, 6.7, 6.5 | 78, 78, 79 |

In the last row, that thread ran for 60 to 70% of the time and waited for a core for 20%. A cache on tmpfs did not help (7.0 s, one run).

### The GETs came from the writes

That row needed 8,000 to 10,000 GETs. A prefetch step needs one for each segment that it touches, and the segments were small: each write that
found the write buffer full requested a flush, which closed the open batch. A small batch frees little space, so its successor was small too.
The same happens at 9dea559. Now that flush first waits for the volume's uploads in flight. One run each, on a shared machine:

| | PUTs to fill 4 GiB | PUTs for the random writes | GETs of the cold starts | seconds |
|---|---|---|---|---|
| cc54fb7 | 2,788 | 1,072 | 10,327 | 5.8 |
| with large segments | 851 | 475 | 4,543 | 4.2 |

The second build also [shares no GET with a background thread](isolation.md#starved-background-threads); the two changes were not timed separately.
Alternating, on [an idle machine](release-comparison.md), where each build wrote its own volumes:

| | seconds | GETs | the other volumes' commit p99, ms |
|---|---|---|---|
| 9dea559 | 3.5, 2.9, 2.9 | 4,815, 4,012, 4,228 | 128, 92, 97 |
| **with large segments** | 3.5, 3.9, 3.6 | 4,330, 4,455, 4,502 | 78, 76, 76 |

So the cold starts pay about 0.7 s for the other volumes' latency. Volumes that already have small segments gain nothing.
