# Group commit through a shared log

**Problem.** A checkpoint for each flush takes two round trips and a PUT for each flush, and cannot
keep up with 20 flushes a second on one volume (`baseline.md`).

## Options

`scripts/run-benchmark reference --duration 40s` with the `SERVER_OPTIONS` below, on a quiet 32-core
AMD EPYC virtual machine, six configurations side by side on separate cores. Three runs each; the
table has the range. Each row differs from the default in the options shown.

| Options | p50 ms | p99 ms | PUTs/s | Cores |
|---|---|---|---|---|
| `--commit-mode checkpoint-per-flush` | 205–225 | 424–566 | 779–783 | 0.52–0.60 |
| `--log-window 1` | 81 | 106–107 | 25 | 0.24–0.27 |
| default: an entry every 23 ms, 16 in flight | 64–65 | 76–85 | 49–50 | 0.26–0.33 |
| `--log-entry-interval 1ms` | 54–56 | 80–86 | 309–316 | 0.36–0.43 |
| `--log-entry-interval 5ms` | 54–55 | 58–70 | 206–207 | 0.34–0.41 |
| `--log-entry-interval 10ms` | 56–58 | 63–76 | 106–107 | 0.29–0.37 |
| `--log-entry-interval 50ms` | 75–83 | 101–104 | 26 | 0.24–0.26 |
| `--log-entry-interval 100ms` | 87 | 120 | 21 | 0.24–0.26 |
| `--log-entry-interval 250ms` | 116–121 | 179–180 | 14 | 0.23–0.24 |

With 2% of the store's requests 100 to 400 ms slower:

| Options | p50 ms | p99 ms | PUTs/s |
|---|---|---|---|
| `--log-window 1 --hedging false` | 84–88 | 309–436 | 23–24 |
| `--hedging false` | 68–70 | 393–429 | 47 |
| default | 65 | 133–135 | 50–51 |

- Sharing the log is the large gain: 31 times fewer PUTs, and one round trip. The checkpoint mode's
  backlog grows with the run, so its figures here are lower than those of the baseline's 100 s run.
- Pipelining gains 30 ms of p99, for twice the PUTs.
- Pipelining gains nothing against a slow tail, since entries commit in order. Hedging gains 260 ms
  or more, for 3 PUTs a second. The emulator delays a slow request before it applies it. If only
  the response is slow, the hedge gets a 412 and needs a GET to recognize its own bytes: one more
  round trip, which was not measured.
- **Wrong guess:** that the shortest interval gives the lowest latency. At 1 ms the window of 16
  fills in the first 16 ms of each round trip, and flushes then wait for a confirmation. Pacing
  spreads the entries evenly, and wins with fewer PUTs.
- The first of the three runs had the worst p99 in the four fastest rows. It was the first use of
  the machine's memory, which is slow to fault in (`commit-path.md`).
- At 100 and 250 ms the rate is above the inverse of the interval, because of the next rule.

23 ms is the shortest interval that stays below 50 PUTs a second with the lease (2) and the
checkpoints (about 3).

## A shorter interval for large entries

Superseded by [Fewer PUTs without dropping the entries' copies](put-rate.md).

With 160 volumes an entry holds 1.7 MiB, and compressing and sending it delays its flushes. The
pacer shortens the interval, to at least half, so that entries stay near 1.25 MiB. Three alternating
runs of 60 s, together with the changes of `commit-path.md`: p50 fell from 67–69 to 63 ms and p99
from 78–88 to 71–73 ms, for 77 instead of 59 PUTs a second. The rule was not measured alone.

## Structure

| Choice | Alternative | Reason |
|---|---|---|
| The overlay points at batches, which move from the buffer to the store | An entry for each block, updated when it is logged | One state change for each batch. A replayed log is the same structure, so takeover has no read path of its own. |
| Logged data leaves the write buffer, and a checkpoint reads it back from the cache | Keep it in the buffer until the checkpoint | By calculation, 160 volumes would then checkpoint every 8 s, at 40 more PUTs a second. Not built. |
| A batch that a checkpoint closes is still logged | Skip it | If the checkpoint fails, the log would have a gap. |
| The log state records the committed count | Seal by scanning from the trim point | The sealer lists tens of keys instead of 1,500, and a lost entry below that count is an error instead of a shorter log. |
| After an entry that is unreadable and in no index, a volume is recovered if a later entry has its record and its write sequence has no gap | Fail all of the log's volumes; or repeat each entry's volumes in the next one | The sequence numbers already prove that the entry held nothing of that volume. An idle volume has no such proof and stays closed. Repeating the list would cover it, but not in the last entry. |
| A seal is recognized by its length in a listing | Read the header of every entry that no index covers | Closing a log reads no entry, unless the listing has a gap. |

## A flush and then a FUA write

An ext4 `fsync` is two commits in a row. The second arrives 52 ms after an entry, just after the one at 46 ms has left, so it
always waited 17 ms. The options were first compared in a queueing model of the pacer, with Poisson arrivals and 43.5 entries a
second. Cells are the p99 in ms of a pair, and of the single flushes beside it.

| Rule | 3 pairs a second | 40 | 380, nearly all commits |
|---|---|---|---|
| An entry every 23 ms | 143, 74 | 143, 74 | 143, 74 |
| Every 27 ms, half of the round trip | 133, 78 | 132, 78 | 132, 78 |
| The second commit's entry leaves at once; later intervals repay that | 130, 76 | 133, 78 | 143, 75 |
| **Both commits share one wait of 23 ms**, with the same repayment | 128, 75 | 131, 77 | 143, 75 |

- Borrowing gains nothing once all commits borrow. A minimum gap that grows with the debt did not change that in ten variants.
- The aligned interval works only for a constant latency. With the Amazon S3 profile, the model gave it 193 ms for 380 pairs, against
  184 ms before and 173 ms for the shared wait. On real processes, 28 ms gave 155, 152 and 145 ms, because a late pair waits a whole interval.
- The gateway's protocol has no FUA flag, so the server recognizes the pair: one write within 10 ms of an acknowledgement.

Measured on an 8-core virtual machine, in alternating runs of 15 s (`reference beside reference --volumes 1 --rate 4 --fua`):

| p99 ms | 9dea559 | dfa6dd0 |
|---|---|---|
| 60 pairs, so their maximum | 146, 146, 145 | 132, 135, 134 |
| The reference load beside them | 77.0, 77.6, 76.2 | 78.7, 78.1, 77.6 |
| 400 pairs a second (`reference --fua --rate 10`) | 146, 145, 145 | 145, 145, 145 |

A PUT took 54 ms at the p99 on that machine, so one wait and two PUTs are 131 ms.

## The Amazon S3 profile

The reference load with `--profile amazon-s3`, on the same kind of machine at dfa6dd0, three runs of 15 s:

| Options | p50 ms | p99 ms | PUTs/s |
|---|---|---|---|
| default (9dea559: p99 120, 119, 117) | 61 to 65 | 128, 123, 126 | 51 to 52 |
| `--hedging false` | 62 to 63 | 122, 120, 137 | 48 |
| `--log-entry-interval 16ms` | 52 to 54 | 104, 105, 110 | 72 to 73 |
| `--log-entry-interval 12ms` | 49 to 50 | 97, 104, 104 | 94 to 95 |

The profile's latency grows with the entry's size above 128 KiB, so a shorter interval gains twice. Its tail is too light for hedges
to help. In the model, earlier hedges bought no more than the same PUTs spent on the interval: a p99 of 106 ms for 66 entries a second
with hedges at the median, and 102 ms for 69 at 16 ms. So the defaults stay, and the interval is the setting to change.
