# Commits above 1 MiB

**Problem.** A batch above 1 MiB was always a segment. So a `replicated` commit took 4.9 ms at 1,000 KiB and 57 ms at 1,024 KiB, and
a `store` commit of 1 or 4 MiB took two round trips: 108 and 119 ms. The goals were 10 and 30 ms, and 65 and 80 ms.

The log is no free alternative. It uploads a block three times (entry, copy, checkpoint), and acknowledges in order, so every other
volume waits behind the bytes. [Whole bursts in the log](write-bursts.md) had raised the others' p99 from 80 to over 125 ms.

## Options

Only the chosen rules were built. The others were rejected by reasoning.

| Option | Decision |
|---|---|
| Raise the inline limit | A writer of 30 MiB/s without flushes would send 7.5 MiB through the log at each write-back, for nobody's benefit. |
| Send the entry beside its segment | A takeover could not tell an unfinished upload from a lost segment. |
| Keep small batches, and merge them into one segment if no flush comes | It streams nothing before the flush, and several batches would share one upload and its cancellation. |
| **`store`: one batch of up to 5 MiB, if a client awaits it** | Chosen. A server has 5 MiB of them in flight, which bounds the delay of other volumes. |
| **`replicated`: stream the first 20 MiB after each client's flush, in batches of 256 KiB** | Chosen. The replicas work while the client still writes. |

- **A bulk writer is recognized by its segment in flight.** A gateway or a write-through client flushes all the time, so flushes do not identify one.
- **The window** admits 1 MiB of streamed batches, one of each volume at a time. It opens when an acknowledgement is 20 ms late. Otherwise a silent peer
  would limit a commit to 1 MiB for each round trip to the store.
- **The budget** of 40 MiB is returned when a batch is stored, not when it is acknowledged. So a slow store sends writers back to segments
  instead of filling the replicas. In an outage the budget runs out, and the earlier rule applies: a bulk batch is streamed once the lease has expired.
- **The write-back timer** used to flush whatever was open when it fired, which would turn a commit in progress into a segment. It now leaves out a commit that
  started in the last tenth of its delay, if a client has flushed all earlier writes. Such a write can stay volatile for 275 instead of 250 ms.

The step remains at 5 MiB for `store`. A single write is never split, so one of 5 MiB delays the other `replicated` volumes by its whole transfer.

## Results

One release build with a switch, alternating on an otherwise idle virtual machine with 32 AMD EPYC cores, with 2 cores for each server and a store at 50 ms.
`bench bursts --burst-size` ran for 4 to 7 s, so a run has only 10 to 17 commits. Cells are the p50 in ms of the writes and their flush, in three runs.

| Case | Before | After |
|---|---|---|
| `replicated`, 1 MiB, beside the reference load on three servers | 57, 56, 55 | 4.2, 4.2, 4.0 |
| The same, 4 MiB | 64, 63, 64 | 12, 12, 13 (the longest: 21, 21, 35) |
| `store`, 1 MiB, a sole idle server | 156, 156, 157 | 105, 106, 108 |
| The same, 4 MiB | 118, 113, 126 | 119, 132, 123 |
| The same, 4 MiB, beside the reference load | 133, 129, 133 | 141, 141, 139 |
| That load's p99 | 147, 147, 147 | 155, 154, 152 |
| 4 MiB beside the reference load, with the Amazon S3 profile | 163, 155, 157 | 173, 164, 172 |

The `replicated` reference load kept its p50 of 1.6 to 2.0 ms. **The `store` rows were a poor choice of case:** a sole server confirms a plain client's writes
with the store, which adds a round trip before the flush. The segments of 4 MiB were already uploaded during that wait, so the new rule loses about 10 ms there.
