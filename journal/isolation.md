# Isolation between volumes

All figures are simulated: virtual time, one seed, a store with 50 ms of latency, and no cost for computation.
They are from `isolation.rs` and `bandwidth.rs` in `crates/server/tests/cluster`. Nothing here was timed on real machines.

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
