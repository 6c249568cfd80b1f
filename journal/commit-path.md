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

Keeping freed memory costs about 35 MiB of RSS, and is on. What remains is the page cache behind the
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

## Open: the tail with 160 volumes and beside a bulk writer

At `d89c754`, three runs gave a p99 of 384, 213 and 193 ms with 160 volumes, and 404, 195 and 162 ms
for the worst volume beside a bulk writer. At `2701387` they were 71–73 and 98–116 ms. The medians
barely moved. The two sets differ in the code and in the method, so the cause is not known:

- The runs were longer (92 instead of 60 s; 35 instead of 25 s), and six servers instead of four
  shared one disk. The cache files' dirty pages may have reached the kernel's write-back limit.
- `487bcc3` makes volumes checkpoint each time that the log has grown by a third of its cache. With
  160 volumes that is every 18 s, and it starts many checkpoints at once. It does not explain the
  bulk writer's case, whose log is small.

The next step is to alternate the two commits, alone on the machine, for 92 s.
