# The cost of confirmations

**Problem.** Rounds of heartbeats cost a `replicated` server about 0.35 cores at the reference load.

One release build with switches, on an otherwise idle virtual machine with 32 AMD EPYC cores: three servers of 2 cores on one disk, and
`reference --volumes 120 --durability replicated --duration 5s`. Three alternating runs; each row adds to the previous one.

| Change | Commit p50, ms | Read p99, ms | Cores for each server |
|---|---|---|---|
| None | 1.81, 1.74, 1.73 | 4.1, 3.2, 5.4 | 1.06, 1.03, 1.04 |
| A grant does not wake the fsync thread | 1.70, 1.65, 1.81 | 2.7, 3.1, 5.7 | 1.00, 0.98, 1.02 |
| A flush that closes a batch starts no round | 1.61, 1.56, 1.67 | 2.3, 4.0, 5.2 | 0.91, 0.89, 0.90 |
| **Requests wait in their connection's task (chosen)** | 1.61, 1.48, 1.60 | 1.6, 3.1, 2.6 | 0.86, 0.84, 0.90 |
| The first batch after a flush is streamed at once | 1.25, 1.29, 1.37 | 2.8, 2.3, 2.3 | 0.93, 0.92, 0.97 |

The commit p99 was 52 to 53 ms in every row, presumably from the wait for the store's `Date` with four connections.

- **The flush.** A batch that is open when the flush arrives gets its record later, so its commit proves what a FUA write's does. A closed batch proves nothing,
  since a checkpoint may have covered it before the flush arrived.
- **Streaming before the flush** gains 0.27 ms for 0.07 cores, since the flush needs a round again. It was not tested under faults, and is not in the code. It does not reach 1 ms alone.
- **The `store` class** with 120 volumes on three servers and one connection each: the two last chosen changes lowered a server from 0.73–0.77 to 0.51–0.59 cores.
  The commit p99 stayed at 76 to 77 ms, and the PUTs at 92 a second. The read p99 rose from 1.5–1.9 to 2.0–2.1 ms, and was 3.0 to 3.3 ms through gateways.
- **Wrong guess:** that the tasks limited cached reads at depth 32. Without them the rate stayed at 54,000 to 61,000 a second (before: 55,000 to 67,000), for 0.48 instead of 0.78 cores
  on average over the servers. Writes rose from 26,000–34,000 to 37,000–46,000. A single read takes 0.30 to 0.32 ms, and 0.37 ms through a gateway, so the round's latency is probably the limit.

Not tried: several rounds in flight, and peers that answer the gateway directly.
