# Keeping bulk work off the commit path

**Roofline.** A commit waits for the next log entry (0 to 23 ms) and one PUT (50.8 ms through the
emulator), so p50 is at least 62.3 ms and p99 at least 73.6 ms. Compressing an entry's 440 KiB
takes about 0.2 ms, by the profile. The first version had p99 79–81 ms with 40 volumes, 87–117 ms with 160, and
148–187 ms beside a bulk writer.

Unless stated otherwise, these are single runs of 15 to 35 s on shared 8-core virtual machines, with
2 cores for the server. One of the four was consistently slower, so compare only within a row.

## Page faults

`perf` put 16% to 39% of the server's time into the kernel's allocation and zeroing of pages. These
machines return free memory to their host, so a first touch is very slow and cannot be preempted.

| Change | p99 ms with 160 volumes, before | After |
|---|---|---|
| The allocator keeps freed memory (with huge pages) | 117 | 91 |
| The same, later (without huge pages), two runs | 92, 91 | 79, 78 |
| The same on the slow machine, two runs | 129, 96 | 126, 165 |
| No disk cache, on top of the first row | 91 | 85, with 3,200 GETs a second |

Keeping freed memory cost about 35 MiB of RSS in these short runs, and much more in long ones (`allocator.md`). What remains is the page cache behind the
cache file: 22% of the time with 160 volumes and 33% beside a bulk writer, while the file is being
filled for the first time. `O_DIRECT` was not tried: a checkpoint reads thousands of small ranges
back, and those would then all reach the device.

## Priorities

Checkpoints, bulk compression and cache writes first ran on the request threads, yielding every
200 microseconds. They now have their own threads. Policies for those threads, set from outside:

| Policy | 160 volumes: p99 ms on two machines | Beside a bulk writer: p99 ms on two machines |
|---|---|---|
| nice 10 (earlier runs, one machine each) | 84 | 172 |
| batch, nice 10, 20 ms slice | 79, 124 | 271, 159 |
| batch, nice 19, 20 ms slice | 82, 99 | 123, 137 |
| batch, nice 19 | 77, 118 | 107, 159 |
| `SCHED_IDLE` | 76, 81 | 105, 116 |

`SCHED_IDLE` was the only policy that won on every machine, and was **rejected**. Its weight is 3
against 1,024, so a few busy readers or another process would starve checkpoints and moves. A starved
thread can also hold a volume's lock, which lease renewal needs. The threads run at nice 10, and
there is one for every two cores. **Wrong guess:** that a longer slice would make the request
threads preempt them promptly.

A connection of the HTTP client is driven by the threads that opened it, so log entries and renewals
got their own connection pool.

## Everything together

Three alternating runs each, on a quiet 32-core machine that keeps its memory. "After" also has the
pacer's size rule (`shared-log.md`) and early reply batches. The gains of the separate threads and
of the connection pool were not measured alone on this machine.

| Measure | Before (`e4615f2`) | After (`2701387`) |
|---|---|---|
| 40 volumes, p99 ms | 79.4, 75.8, 76.0 | 76.2, 75.8, 75.7 |
| 160 volumes, p99 ms | 88.5, 78.3, 78.3 | 73.5, 71.4, 71.5 |
| Beside a bulk writer, worst volume's p99 ms | 149, 131, 97 | 116, 98, 99 |
| Sequential write, MiB/s | 786, 1,425, 1,392 | 1,550, 1,703, 1,586 |
| Random writes, thousands a second | 61, 59, 56 | 116, 111, 104 |

With 40 volumes the gain is within the noise: that load was already 2 ms from the roofline.

Early reply batches alone, on an 8-core machine (thousands of 4 KiB writes and reads a second):
45 and 84 without; 52 and 103 with wake-ups handled inline; 91 and 140 with replies after every 16
requests; 100 and 136 after every 8.

## The tail with 160 volumes and beside a bulk writer

At `d89c754`, three runs gave a p99 of 384, 213 and 193 ms with 160 volumes, and 404, 195 and 162 ms
for the worst volume beside a bulk writer. At `2701387` they were 71–73 and 98–116 ms. The suspects were
the kernel's write-back limit on a shared disk, and the checkpoints that `487bcc3` starts all at once.

Temporary probes timed each stage of a log entry, and `/proc` gave each thread's CPU time and run-queue
delay. One binary (`968fb3b`) ran on one fresh 32-core virtual machine, before and after 100 GiB of its
memory had been written once and freed. Single runs of 56 s (27 s beside the bulk writer):

| 160 volumes | Commit p99; p99.9 ms | PUT inside the emulator, p99 ms | Building an entry, p99 ms | System time of the server; the emulator, cores |
|---|---|---|---|---|
| Fresh memory | 83; 111 | 58.5 | 4.2 | 0.54; 0.24 |
| Fresh memory, cache on tmpfs | 80; 90 | 58.4 | 4.7 | 0.71; 0.25 |
| Touched memory | 71; 75 | 51.8 | 2.1 | 0.34; 0.06 |
| Touched memory, cache on tmpfs | 72; 78 | 52.1 | 2.3 | 0.46; 0.06 |
| Touched memory, a cache too large to force checkpoints | 71; 75 | 51.7 | 2.2 | 0.34; 0.06 |
| Touched memory, beside three servers with bulk writers, 9 GiB of dirty pages | 73; 80 | 51.8 | 2.4 | 0.36; 0.06 |

With 40 volumes the p99 was 77 and 75 ms. Beside a bulk writer, on touched memory, the worst volume had 107 ms.

**The cause is the host.** It backs a guest's page only when that page is first written, which took 25
microseconds for 4 KiB (653 s of CPU time for 100 GiB), and the guest cannot preempt that. The in-memory
emulator and the page cache behind the cache file both grow throughout a run: together by 100 MiB a second
with 160 volumes, and by up to 800 beside a bulk writer. So each of the earlier runs, with six workloads side
by side, still met fresh pages. More than half of the added p99 arose inside the emulator. Their full size,
193 to 404 ms, was not reproduced: the run on fresh memory here had no bulk writer beside it.

**Wrong guesses:** neither the disk nor the simultaneous checkpoints matter at this load. The rows of the
earlier sections that were measured on 8-core machines carry the same effect.

## Further steps, on touched memory

Runs of 20 s, side by side on one machine. The first three rows were measured twice. Each row adds to
the one above it, and each of the last five to the third.

| Beside a bulk writer | Worst volume's p99 ms | A log entry's PUT; its lateness, p99 ms | Bulk MiB/s |
|---|---|---|---|
| Before | 115, 133 | 68, 69; 12, 16 | 664, 663 |
| A writer yields after each MiB, and commits wake only flushes | 98, 117 | 64, 66; 12, 14 | 677, 705 |
| Segments have their own connections | 108, 92 | 58, 58; 5, 6 | 622, 591 |
| Request threads with a 0.3 ms slice (`sched_setattr`) | 91, 92 | 58, 58; 4, 6 | 629, 621 |
| Background threads: batch, nice 19 | 96 | 57; 4 | 712 |
| Both | 103 | 57; 3 | 677 |
| Slices of 1 and 20 ms | 86 | 58; 6 | 679 |
| `SCHED_IDLE` | 85 | 56; 3 | 566 |

The second and third rows are in the code; a run of 35 s then gave 86 ms. The scheduling policies are within
the noise of each other, and were not adopted. The connections mattered because a connection is driven by the
threads that opened it: a volume's first manifest read opened one that a request thread then used to
send 4 MiB segments.

**Wake-ups.** Every connection of a volume waited on its state, so each commit, and each first write after a
flush, woke five tasks in vain. Signals of their own for those two events lowered the server's CPU use with 160
volumes from 0.86 and 0.83 cores to 0.70 and 0.70, and with 320 from 1.46 to 1.32. The p99 did not change.
The remaining profile is flat: the allocator has about 8%, compression 4%, and the kernel 35%.

**Spread checkpoints.** With 320 volumes, the checkpoints that the log cache forces came in bursts that took
0.6 cores for 3 s. A random first age limit for each volume brought the p99 from 159 to 141 ms and the p99.9
from 204 to 175 ms (one run of 36 s each).

**The limit of 2 cores** lies between 240 volumes (p99 70 ms, 1.06 cores) and 320 (141 ms, 1.33 cores). At 320 the
request threads alone need 1.13 cores, and wait for a core for 0.3 s of each second, so a backlog presumably forms
whenever both share one.
