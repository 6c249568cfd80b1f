# What is held across a call to the store

## Problem

The store's calls retry for ever. Each earlier stall of unrelated work had been found by its own script, and fixed by itself.

## The test

`crates/server/tests/cluster/isolation/permanent_faults.rs` runs five servers with default settings on four shards. A seed selects a shard with 40 volumes, one volume's prefix or its segments, and whether those fail or hang.
The clients of the failed volumes send reads, large writes, snapshots, moves, `gc` and `check`. Eight other volumes of both classes must then complete commits, cold reads, snapshots, forks, moves, checkpoints,
schedules, jobs, a failover and a shutdown. Beside a failed volume, so must a listing, and the `gc`, `check` and backup of all volumes.

If the log of their owner fails, it omits the calls on `replicated` volumes, which have tests of their own.

**All four seeds of its first run failed**, although each budget had a passing test of its own. Those tests had one stalled volume with prompt errors, beside an otherwise busy shard.

## The audit

By reading, unless a row names a fix.

| Crate | Resource | What bounds it |
|---|---|---|
| `store` | A shard's queues and limits | **[Fixed](failing-requests-of-one-volume.md):** a failing volume leaves them. |
| | The limit on a job's retries | **Fixed:** the outage of any shard suspended it, so jobs kept every permit below. Now only that of all shards does. |
| | Transfer windows | A transfer without progress stops counting after 2 to 32 s. |
| `blockmap` | Budgets of GETs | **[Fixed](memory-of-a-failed-shard.md).** |
| | Budgets of segments and copied blocks | A checkpoint is cancelled, and a job's retries are limited. A spill is not: it needs damage and a failing shard at once. |
| | Prefetch tasks | Nothing waits: a prefetch is skipped. |
| | Responses to other servers | 2 s |
| | The lock of damage proofs | Not bounded. Only the verification of other damaged objects waits. |
| `volume` | Write buffer | **[Fixed](memory-of-a-failed-shard.md)** for failing uploads. [Slow payloads](../docs/known-issues.md#memory) are open. |
| | Checkpoint slots | **[Fixed](checkpoints-on-a-slow-shard.md).** |
| | The slot of a job's checkpoint | 10 s |
| | Encoder slots, evicted reads | Not held across a call to the store. |
| | Large commits, the stream window | They depend only on the log, as do their waiters. |
| | Manifest and compaction locks, a pause | One volume. A pause ends after 1 s unless its CAS was sent. |
| | The log's trim point | Later ranges are trimmed. [Open](../docs/known-issues.md#outages-and-failovers) for a volume that keeps committing. |
| `server` | Memory for reads | **[Fixed](memory-of-a-failed-shard.md).** A connection also has 128 KiB of its own. |
| | Slots of busy volumes' reads | 250 ms |
| | A page of the volume list, or of cumulative usage | **Fixed:** one failing manifest stalled it for ever. That volume now has a problem, after 3 to 7 s. |
| | Lookups of a job's volume | **Fixed:** 32 calls for a failed shard stopped all others. They keep their permits for 2 s. |
| | Volumes of `gc`, `check` and `run-schedules` | The limit on retries |
| | API calls | Once the unmeasured ones have stalled, a call waits for its manifest without memory, and ends with its client. |
| | Background visits, collections and schedules | 5 to 10 s for each slot |
| `maintenance` | Block lists, copies, the scan for forks | The limit on retries, and 10 s for another volume's manifest |
| `catalog` | The snapshot that forks share | One source volume |
| `backup` | Tasks, large volumes, transfers | **Fixed:** reads and uploads of the cluster's segments had no limit on their retries. |
| `cluster` | Moves and releases of a drain | Counted for each shard |
| | Recovery of a dead server's volumes | Not bounded: 64 stuck manifests stop that loop. A client's request recovers its volume by itself. |

## What still waits

- A backup needs the shards of the cluster's own records.
- A job for all volumes ends 1 to 4 minutes late beside one failed volume.
- While any shard is down, an API call that takes over 4 s is reported as unavailable, and its client repeats it.

**Cost.** A `gc`, `check`, backup or restore now reports the volumes of a shard that is down for over 60 s, instead of waiting for it. Test: `limited_retries_outlast_an_outage_of_all_shards_but_not_of_one`.
