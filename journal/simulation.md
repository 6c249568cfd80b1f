# The simulator's design

**Problem.** The protocols have races that need a pause at one particular await point, or a request
that lands after its sender has been replaced. Real processes reach those rarely, and never twice.

## An executor of its own

A paused tokio runtime needs `--cfg tokio_unstable` for a seeded order, runs ready tasks in a fixed
order, and has timers of 1 ms. `snapdisk-sim-runtime` instead picks each ready task at random, and
can pause a process after any number of polls. It needs no build flag. Production code therefore
writes `biased;` in each `select!`, and a test compares the trace hashes of two processes.

Each seed runs in its own process. The release profile aborts on a panic, and a crashed server's
reference cycles would otherwise accumulate.

## Random faults were not enough

The first version had faults at random times, faults aimed at one kind of store request, and the
client-side checker plus the store monitor. It caught 47 of 51 mutations within 1,000 seeds. What
the others needed:

| mutation | why it survived | change | seeds needed then |
|---|---|---|---|
| `read-without-lease` | A replaced server is soon told so by a peer, and its clients' queues fill with writes that wait for the lease. | A fault that cuts a server off from the store and its peers but not from its clients, and connections that only read. | 235 |
| `no-clock-drift-margin` | The monitors' polling interval added about as much slack as the margin. | Some seeds poll at a tenth of the lease, and every clock is 2% fast or slow. | 145 |
| `abandoned-write-applied` | Any partition excused an abandoned write. | Only a partition between the client and its first server does. | 1,893 |
| `pin-of-unfinished-fork-removed` | The edit did not change the behaviour for an unfinished fork, whose manifest already names its origin. That was found only after a fault that pauses a fork before its last step had not helped. | A correct edit. The fault stays. | see `docs/simulation.md` |

A PUT that precedes the seal happened in 0 of 600 seeds. Releasing a held request just before
another PUT to the same key made that 2 of 500, and extending a quarter of the faults past the lease
made it 10 of 500.

## Redundant safeguards need the monitor

A flush is acknowledged only under the lease, so with bounded drift a missing seal changes nothing
that a client sees. The store monitor therefore checks the seal and the lease directly: at `Closed`
the seal must exist, and at `Sealing` no running server may believe that it holds the lease.

One mutation was removed as equivalent: letting the watermark pass a history rewrite's segments
survived 2,000 seeds, because the rewrite's commit checks the watermark again and gives up.

## Cost

The profile is flat: `memmove` has 5% and the allocator had about 12%, so the binary uses mimalloc.
The scheduler has about 7%. The cost was cut mainly by shorter runs with denser faults.

## Directed rounds for rare interleavings

These mutations need several unlikely events in one order. Each now has a short round at the end of most seeds, where it shifts
no earlier schedule. The table has the first detecting seed; the last column is from the commit that added each round.

| mutation | at cc54fb7, of 1,500 seeds | with its round |
|---|---|---|
| `full-buffer-wakes-no-write-back` | survived | 20 |
| `last-replayed-write-not-required` | survived | 1 |
| `schedule-stops-at-snapshot-limit` | survived | 39 |
| `forwarded-write-not-confirmed` | 936 | 1 |
| `stalled-session-prevents-restore` | 547 | 0 |
| `entries-listed-without-log-state` | 445 | 0 |
| `snapshot-ignores-expected-token` | 401 | 1 |
| `pins-listed-before-snapshot-is-retired` | 319 | 2 |
| `logged-bytes-wake-no-checkpoint` | 304 | 130 |
| `read-not-repeated-after-collection` | 255 | 2 |

Two rounds first detected nothing. Filling the write buffer from one volume was not enough; the bytes must belong to another,
idle one. And `Client::read` sends nothing until it is polled, unlike `write`, so that read started after the collection.
Its held GETs were wrongly blamed first.
