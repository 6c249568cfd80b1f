# The store requests of a short-lived fork

**Problem.** A cycle of a fork, an attach, a write, a detach and a deletion cost 62 store requests with its collection. The goal was 30, at 35 cycles a second for each server.

## Changes

The savings are counted from the code, except the last two. Only the totals were measured.

| Change | Requests saved |
|---|---|
| The [cached source](fork-and-attach.md), and `--fork-of` (earlier) | about 14 |
| A request without an idempotency key does not look for itself in the archive. | 2 for a deletion, 1 for a fork |
| A server prefetches a cached source at most once in 5 s. | 1 |
| The first attach of a separate fork is part of its acquisition. | 3 |
| A first owner does not look for the volume's own working set, and a deletion saves none. | 2 |
| A deletion neither checks the manifest for damage nor reads the version record. It repairs the manifest if its commit fails, since a tombstone has no later owner. | 3 |
| Tombstones without snapshots are collected in batches: a GET and a LIST each, and shared DELETEs. No commit records the end of the pin. | about 8 |
| The parent is collected once the queue of deletions is empty, or once a minute. | 4.4 (31.0 to 26.6 on real processes, one run each) |
| A parent judges a pin without the fork's version record, since staleness is permanent. | 1.0 (32.3 to 31.3 in virtual time) |

I first marked requests without a key by a tag in their identifier. One key in a million hashes to that tag and would have lost its protection, so the mark is now local to the request's task.

My count from the code was 28, and the first measurement in virtual time 32.3. A trace of one volume's keys showed that collections of the parent read the manifest and the
version record of every fork that was still queued. I blamed the batches, and deferred the parent. That helped on real processes, but changed nothing in virtual time.
There a scan of the index follows the burst, and makes all three servers collect a tombstone and then its parent. Without the version records in that
review I expected 29.3, and got 31.3. I have not traced the rest, so a burst that a scan follows still misses the goal.

## Measurements

| Measurement | Cycles a second for each server | Requests |
|---|---|---|
| Virtual time, 400 cycles in 40 loops on three servers, with `--fork-of` | | 31.3 |
| The same with a separate fork | | 36.3 |
| Real processes, 100 loops, before these changes (release build) | 38 | 46.1 |
| Real processes, 100 loops (debug build) | 41 | 26.6 |
| Real processes, 200 loops, before these changes (release build) | 56, 69, 77 | 44.1, 45.4, 43.8 |
| Real processes, 200 loops (debug build) | 51, 60, 44 | 27.6, 26.7, 27.7 |

The real processes were two servers with 2 cores each, one agent, and an in-memory store with 50 ms of latency. Each loop attached a fork through the agent with `fork_of`, wrote, flushed
and verified 256 KiB, detached, and deleted the fork without an idempotency key. Each figure is one run of 15 or 20 s. The requests include the collection, less the idle rate.
These runs precede the last change. The rates compare different builds on a busy host, and no server used more than one core, so they show only that both versions exceed the goal.

The two objects that remain are the subject of [Tombstones do not expire](tombstone-expiry.md).
