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
