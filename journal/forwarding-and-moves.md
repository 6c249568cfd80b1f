# Forwarding and planned moves

## Problem
Any server accepts any plain connection, the volume can move under it, and no acknowledged write may be lost or
reordered. A move may stall a client for 0.5 s. One connection should carry 150,000 requests a second.

## One dispatcher, changing backends
A byte-level proxy cannot follow a move, because it does not know which requests were executed. So one dispatcher
serves clients and forwarders alike, and its backend is a local session or a link to the owner. A released backend hands
back the requests that it did not execute, and they go first, in order, to the next one.

The link is NBD, which reuses the codec, the client and the validation. It has two additions: ESHUTDOWN means "released",
and one control request serves as heartbeat and carries the time bound of `abandoned-writes.md`.

Between the release and the target's acquisition the volume is ownerless, and the first connection to notice would
acquire it. The old owner therefore withholds "released" until the target has answered. Forwarders then read the
manifest again; naming the target in the reply would save that 50 ms, but needs a third addition.

With six loaded connections through three servers and five moves, the longest round of 16 writes, 8 reads and a flush
took 454 ms over 40 seeds (virtual time, store latency 50 ms; `crates/server/tests/cluster/moves.rs`). The release is two
round trips, the acquisition one, and the forwarder's manifest read one.

## Budgets
Local reads, forwarded reads and forwarded writes have separate budgets: two servers that forward to each other would
deadlock on a shared one. A budget that all connections share lets a few stuck clients block the rest, which a test with
ten connections that sent a 32 MiB write header and no payload showed: a 4 KiB write of another volume waited over 90 s.
Now each connection has 128 KiB of its own, and a client that neither sends its payload nor reads its replies for 2 s is
closed if, and only if, the memory is scarce.

## The hot path
A request is polled once inline and gets a task only if it is pending. The reply writer runs in the reader's task. That
had a hidden cost: queueing a reply wakes the running task, which tokio treats as a yield and answers by waking another
worker thread. `finish_task_switch` was the top entry of the profile, at 12%.

`snapdisk bench random-read` and `random-write`, one connection, depth 32, 2 s, three alternating runs. The machine had
32 cores and a load average of 87, so only the ratios mean anything.

| variant | reads/s | writes/s |
|---|---|---|
| plain `select!` | 63,000; 70,500; 76,500 | 34,400; 36,700; 35,000 |
| wake-ups during a poll handled in that poll | 86,200; 94,800; 112,100 | 35,200; 41,000; 40,800 |
| **the same, and replies sent after every 8 requests** | 90,300; 107,700; 91,000 | 40,100; 45,300; 41,900 |

The second change gains about 9% on writes, and nothing measurable on reads.
