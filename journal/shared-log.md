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
