# The memory allocator

## Problem

A server's memory must stay near its budgets, and a host runs tens of gateways that are mostly idle.
Both are the same binary.

## Measurements

On a 32-core machine with a load average of 60 to 125, so throughput is not reported. The server rows used an
in-memory store with 50 ms of latency.

| Load | glibc 2.36 | mimalloc 3, without huge pages |
|---|---|---|
| Server, `bench reference`, 90 s, 2 threads, one run: peak RSS | 388 MiB | 343 MiB |
| The same: CPU | 0.26 cores | 0.24 cores |
| Server, `bench sequential-write` of 2 GiB, 8 threads, three alternating runs: peak RSS | 405, 371, 437 MiB | 314, 304, 306 MiB |
| The same: page faults | 287,000 to 315,000 | 100,000 to 110,000 |
| The same: system time | 2.8, 2.9, 2.9 s | 2.3, 2.6, 2.1 s |
| Gateway, anonymous memory 5 s after a burst of 200 MiB | 2.3 MiB | 97 MiB |

## Decision

The first choice was mimalloc for everything, and the last row showed that to be wrong: 40 idle gateways
would hold 4 GiB. mimalloc purges only during later allocations. A timer would not help a kernel
device's gateway, since `MADV_DONTNEED` fails on locked pages.

So the global allocator starts as glibc's, and `server`, `store` and `bench` switch to mimalloc before
they start a thread. A free asks mimalloc's page map which allocator owns the block. The same gateway
then holds 1.3 MiB after the burst. jemalloc was not measured.

## Growth in long runs

With purging off (`commit-path.md`), the RSS under the reference load was still growing after 620 s. A
temporary counter in the allocator showed that the live heap is not: it stays at 285 to 345 MiB from the
second minute on, of which the caches have about 250. The rest is free memory that the allocator cannot
reuse. Segments of 4 to 20 MiB pass through the cache's queue, they get larger as a map fills and once
compaction starts, and a range that one of them leaves is often too short for the next.

Single runs of `reference` on a machine with a load average of 70 to 160:

| Purging | RSS in MiB after 2, 5, 10 and 15 minutes (peak of that minute) |
|---|---|
| Never | 449, 525, 683, 703 |
| By mimalloc, every 30 s | 464, 483, 583, 622 |
| By a thread, above 512 MiB, at most every 30 s | 454, 505, 547, 571; 599 at the peak of 20 minutes |

mimalloc's own purge runs on whichever thread frees next, and also when the server is small. The thread purges
only above the sum of the write buffer and the memory cache. A purge returns about 110 MiB, and beside a bulk writer
raised that second's p99 from 81 to 93 ms. The RSS regained that much well within 30 s, so the interval is now 10 s.
