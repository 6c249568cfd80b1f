# A flush after a burst of writes

A package installation writes 2 to 32 MiB and flushes. The batches become segments, and only then does an entry name them,
so the limit is the writes and two round trips: about 20 + 103 ms. The goal was a median of 115 ms.

`scripts/run-benchmark reference --duration 12s beside bursts --duration 12s` on an 8-core virtual machine with 2 cores for the server
and a store at 50 ms. The rows ran alternately with the same three seeds, and each run has about 23 bursts. The variants were switches in one build.

| Variant | Flush p50 ms | With its writes | The reference load's p99 |
|---|---|---|---|
| 9dea559 | 140, 145, 131 | 163, 177, 154 | 79, 81, 78 |
| The entry leaves as soon as the last segment is stored | 144, 150, 139 | 166, 172, 166 | 80, 81, 78 |
| And batches of 2 MiB for a burst's first 32 MiB | 130, 131, 139 | 166, 161, 166 | 81, 81, 82 |
| **And every other batch on a second thread** | 121, 126, 122 | 143, 152, 154 | 80, 82, 81 |
| Batches of 2 MiB inside the log entries: one round trip | 90, 92, 88 | 111, 114, 118 | 141, 184, 125 |

- The second row saves 12 ms in virtual time, and nothing here. That build's background thread also yielded its processor at each step.
- A profile showed that the flush waits for that one thread: its largest items were zeroing new pages and LZ4.
- Only the last row meets the goal. It was rejected, since every other volume's flush then waits behind megabytes, and each byte is uploaded twice.
- Not built: sending the entry beside its segments. A takeover could then not tell an upload that never finished from a segment that
  the store has lost, and would silently drop saved writes in the second case.

The committed form only encodes on the second thread, and only while that thread has no other batch:

| Store | Commit | Flush p50 ms | With its writes | The reference load's p99 | PUTs/s |
|---|---|---|---|---|---|
| 50 ms | 9dea559 | 135, 134, 139 | 155, 157, 170 | 77, 78, 80 | 52 to 53 |
| | 27ccf75 | 130, 129, 133 | 147, 153, 159 | 80, 80, 81 | 64 to 67 |
| Amazon S3 profile | 9dea559 | 214, 225, 225 | 249, 246, 260 | 126, 115, 139 | 55 to 56 |
| | 27ccf75 | 186, 189, 177 | 207, 213, 211 | 130, 129, 129 | 67 to 69 |

The gain is larger with the profile, where one connection carries 90 MiB/s.
