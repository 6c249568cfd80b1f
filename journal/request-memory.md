# Memory of waiting requests and calls

## Problem
The budgets counted payloads only. A cold read of 512 bytes holds about 20 KiB of futures and plans while it waits, and an API
call holds one or two decoded manifests. The tests in `crates/cli/tests/e2e/memory.rs` show the peak RSS of one server (one run each):

| load | 0.1.0 | with the budgets below |
|---|---|---|
| 160 connections with 1,024 reads of 512 bytes each, while the store hangs | 3,300 MiB | 179 MiB |
| 600 forks at once of a volume with 9,000 snapshots | 1,077 MiB | 308 MiB |

The first version of the read test passed on 0.1.0 too, at 48 MiB: the client's `read` sends nothing until it is polled.

## Requests
Each request is charged an estimate of all its memory. Flushes have their own budget, so that they do not queue behind reads. A
connection's own 128 KiB used to be tried once; a request now waits for that and for the shared budget at the same time, so a
light client is not stuck behind a flood.

## Calls
Options, compared by reasoning:

1. **A fixed number of calls.** It must be small for the largest manifest, which makes 4,000 ordinary forks slow.
2. **Share decoded manifests by key and ETag.** It bounds nothing for different volumes, and edits copy them anyway.
3. **A permit inside each decoded record.** A fork holds three, so it can deadlock.
4. **One reservation at the start of the call, by the length in the manifest's header.** Chosen. Reading it costs two round trips,
   so the first 32 calls skip it, and concurrent calls for one volume share it.

With a budget of 128 MiB the fork test peaked at 455 MiB and took 11.5 s; with 64 MiB, 308 MiB and 21 s, on a busy machine.
