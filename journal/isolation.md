# Isolation between volumes

Except under "Processor time", the figures are simulated: virtual time, one seed, a store with 50 ms of latency, and no cost for computation.
They are from `isolation.rs` and `bandwidth.rs` in `crates/server/tests/cluster`.

## Fair shares

A cold read waited for seconds behind another volume's small cold reads. The budgets for GETs and for read
memory were semaphores, which serve in arrival order. The store client's limit of 512 GETs was a third such
queue, since the two fetch budgets admitted 640. It is now 768.

`FairBudget` serves the waiting volume that holds the least. Beside 32 connections at depth 256:

| Fetch budgets | The other volume's cold read | The flood |
|---|---|---|
| All volumes as one tenant, which is arrival order | 590 ms | 1.00 s |
| One tenant for each volume | 50 ms | 1.05 s |

Reasoned about, and not built:
- A fixed share for each volume limits a volume that is alone.
- Round robin equalizes grants, not holdings, so a volume with slow or large requests still takes most of a budget.
- Without the reserve, each dependent GET of a cold read first waits for a release, up to a round trip.

## Processor time

On real processes, fair budgets were not enough. Bulk readers and API bursts saturated both request threads, and each
step of another volume's commit waited for a whole run queue.

`DURATION=20 scripts/run-isolation-benchmark NEIGHBOUR`, on an otherwise idle 32-core AMD EPYC host that ran several such
measurements on separate cores: 2 for the server, and 3 for the store and clients. Versions alternated. Each cell lists
every run's commit p99, then the longest cold read of each run, in ms. Alone, those are 75 to 76 and 102 to 104.

| Neighbour | d1e017c | Gate and slots | With the pause | Without false dependencies (5cc06c8) |
|---|---|---|---|---|
| `writers` | 251, 80 / 244, 114 | 76 / 105 | 76, 76 / 104, 105 | |
| `readers` | 156, 245 / 200, 298 | 82 / 119 | 88, 81, 78 / 115, 108, 108 | |
| `api` | 151, 200 / 133, 176 | 124 / 154 | 84, 90 / 104, 105 | |
| `flood-128` | 102, 87, 78, 80, 82 / 140, 123, 109, 135, 140 | 85 / 136 | 117, 110 / 142, 142 | 75, 76, 76 / 103, 102, 102 |
| `flood-1024` | 84, 76, 82 / 117, 105, 152 | 82 / 116 | 112, 81 / 274, 119 | 75, 75, 76, 76 / 102, 107, 104, 103 |

The later columns include all other changes since d1e017c. The gate does not affect writers, so their gain is from those.

1. **A gate** that admits one request for each round of the scheduler bounded only the mean rate. Thousands of reads still
   waited for GETs, and became runnable together: p99 413 and 441 ms on an overloaded host, where d1e017c had 777 ms.
2. **Slots** bound those reads to 128. They are fair between volumes, and time out, so that a stalled volume cannot keep them.
3. **The pause** lasts as long as callers have waited for the scheduler. It is what helps API bursts, which took no longer (13.3 s).
4. **False dependencies.** With slots, each read starts when another ends, which the cluster detector took for a program
   that waits for its misses. A flood prefetched 1,565 MB beside 24 MB on demand. Gated reads no longer count as dependent.

The cost falls on the busy volumes, and only while the server has flushes: four bulk readers got 540 to 848 MiB/s instead
of 1,060 to 1,298, and a flood 10 to 16 MiB/s instead of 19 to 20.

Background threads also got their own connections for GETs, so that a client's read never uses one that they drive. That was
not measured by itself. Running busy volumes' reads on the background threads was rejected by reasoning: a checkpoint yields
every 200 µs, and would wait for all of them each time.

## Starved background threads

Twice, at a load average near 100, the background thread's GETs timed out. Reads then took up to 60 s, and one run lost a connection.
A client's read could wait for that thread in three ways: it shared the thread's GET, its budget for GETs on demand, and the store client's
permits, which the thread's timeouts also lower. Now the background threads have their own of each. They still share a request thread's GET.

To reproduce it, 100 busy loops started on the server's 2 cores once a `cold-start` had prefetched 10 MB. One run each:

| | Longest read |
|---|---|
| cc54fb7 | 50.2 s |
| Separate GETs, budgets and permits | 0.30 s |

Loops that started before the prefetch showed no difference, since the thread then hardly sent a GET. The cost is a second GET for a
block whose prefetch is in flight. Sharing the GET until a timeout was rejected by reasoning: a new one takes only one round trip.
Bulk uploads and checkpoints still run on those threads, so on such a host a write can wait for them.

## Limits

The obvious point for a limit is the admission of a request. On a plain connection that leaves writes in the
socket, where their age is unknown. After 2 s they count as possibly abandoned, and an overlapping write of
another connection closes the connection. So a write is applied at once and its reply is delayed, and a read
waits in its own task. A waiting read must not hold read memory, or two throttled connections would exhaust it.

A gateway's writes are numbered, so they can wait in the socket. Its default stall timeout of 300 s and its
128 MiB buffer set the lowest bandwidth limit.

## The link to the store

On a link of 1 Gbit/s, commits did queue behind background transfers. Pacing those at 80% of the link:

| Work | Longest commit | Paced | Duration of the work | Paced |
|---|---|---|---|---|
| Checkpoints | 112 ms | 90 ms | 2.68 s | 2.49 s |
| Compaction | 77 ms | 63 ms | 2.14 s | 2.29 s |
| Prefetching | 227 ms | 69 ms | 1.63 s | 1.47 s |

The first form of the checkpoint test showed 54 ms, and had little left to upload: its cache was small enough
for checkpoints to start early. It now asserts the uploaded bytes.

[Periodic checkpoints](upload-pacing.md) have since got a pacing of their own.
This one is off by default, because the rate has to be given. A controller that follows the latency of log entries
was considered and not built. It reacts only after a burst has delayed commits, unless it starts slowly, which
delays every cold start; and S3's own variance is as large as the signal. It needs measurements on real links.
