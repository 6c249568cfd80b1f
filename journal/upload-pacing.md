# Pacing background uploads by default

At the reference load a server sends 11 MB/s of log entries, and a checkpoint of about 5 MB every 0.75 s. TCP sent each checkpoint
as fast as it could, and entries waited behind it. `--background-bandwidth` needs the link's bandwidth, and only spaces whole requests.

| Option | Result |
|---|---|
| Smaller segments | More PUTs. Not built. |
| A small send buffer | Limits the throughput to a distant store. Not built. |
| A rate that follows the entries' latency | Reacts only after a burst. Built only as step 3. |
| Spread each body over a fixed time, until something waits for it | Needs no bandwidth, and limits no throughput. Chosen. |

## What each step gains

The set-up is that of [separate machines](separate-machines.md), with each server's link capped at 320 Mbit/s, twice its average
load. The rows of a pair ran alternately.

| Step | Servers, duration | p99 ms | Median second's p99 |
|---|---|---|---|
| None (94ab2f0) | 3, 40 s | 746, 1,824, 838 | 170, 211, 273 |
| 1. A periodic checkpoint's segment takes up to 1 s | | 239, 400, 189 | 102, 101, 100 |
| None (d1e017c) | 2, 30 s | 527, 954, 487 | 180, 139, 142 |
| 2. And checkpoints start in turn (a068413) | | 695, 128, 107 | 101, 102, 101 |
| The same | 2, 300 s | 608 | 104 |
| 3. And slow entries defer checkpoints (38e8eef) | 1, 300 s | 609 | 101 |

- After step 1, the slow seconds had 25 to 30 MB of checkpoints that had coincided. That led to step 2.
- After step 2, checkpoints still accumulated once the link was full, and their hedges were not paced. Step 3 also delays those hedges.
- **Step 3 showed no gain here.** No second of its first 150 had a p99 above 190 ms. Later episodes came with 0.5 to 0.8 cores of steal time,
  and lasted for seconds, since the open-loop load then sends its backlog. Twice the average bandwidth is not enough on these machines.

## Entries of the replicated log

They have about 2 MB, and are spread over 100 ms unless a commit waits for the store. Three uncapped servers, 40 s, alternately:

| | Unpaced | Paced |
|---|---|---|
| Commit p99 ms; one generator's steal time dominated most runs | 38, 56, 39 | 22, 33, 42 |
| The same, of the generator that was on time | 27, 18, 28 | 21, 20, 22 |

The gain is within the noise. A server used about 0.05 cores more, and a write reaches the store up to 100 ms later.

## A mistake

An upload whose pacing ended early recorded the latency of only its last part. Later uploads of that size were then hedged,
and the longest commit of `commits_do_not_queue_behind_checkpoints` rose from 61 to 103 ms. Paced uploads now give no samples.

## Not paced by default

Compaction, prefetching, snapshots and requested moves. A client waits for most of them, and the sender of a download is the store.
