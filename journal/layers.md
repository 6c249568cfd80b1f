# Layers

## Problem
A volume's state had 22 public fields, and each of about 50 sites decided whether to wake waiters; one that did not caused stalls of
12 s. The log called back into volumes, and `Server` had 129 methods in modules that formed a cycle.

## Decisions
- **The engine became `records`, `blockmap`, `log`, `catalog`, `volume` and `maintenance`.** A facade kept the old paths while the
  server was split, and was then removed.
- **`model` holds what the catalog and the API share.** `CatalogError` mirrors the API's codes, since an owner's reply must convert
  without loss.
- **`cluster` depends on `api`.** `ApiError` and `ServerStatus` are in the peer calls of release 0.1.0, whose encoding must not change.
- **The cycle test allows a module and its own submodules to name each other.** A stricter first version flagged most crates.

One execution path for all requests changed four details: a plain write is counted when it is applied, a gateway's failed read is not
counted as a read, its write of zeros reserves 4 KiB, and its query of data ranges past the end is refused instead of shortened.

## Checks at 4c6f964
9,600 seeds passed, and all 118 mutations were caught. 117 needed fewer than 1,000 seeds. `full-buffer-wakes-no-write-back` was caught
only by seed 18812, of 19,500 that ran; at 3a32043 seed 719 caught it. Its stall is rarely longer than the simulator's latency limit.

Three alternating runs against 9dea559, in order. The host was contended in the second and third rounds (10 to 42 s of CPU wait).

| | 9dea559 | 4c6f964 |
|---|---|---|
| `reference`, 25 s: p50 ms | 63.9, 66.2, 66.8 | 64.1, 69.5, 65.5 |
| p99 ms | 75.4, 83.1, 85.2 | 75.6, 90.6, 80.3 |
| server cores | 0.19, 0.27, 0.30 | 0.22, 0.34, 0.27 |
| 4 KiB writes, thousands a second | 133, 86, 76 | 131, 33, 101 |
| 4 KiB reads, thousands a second | 170, 138, 54 | 152, 73, 117 |

The one quiet pair has 10% fewer reads. The [budget for waiting requests](request-memory.md) is a suspect, since a connection's own
share now holds four reads instead of 32.
