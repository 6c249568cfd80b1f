# One volume's stalled requests used up a shared budget

Found by independent tests of the interfaces, the core and the replicas, by models.

## Symptoms

Other volumes stalled, for 15 s or without end, beside a volume whose requests waited for a bandwidth limit, a replay,
the lease in a store outage, failing GETs or PUTs, or a client that did not read or that sent its payloads slowly.

## Causes

1. One volume could hold a whole budget. That is fair only if every permit ends soon.
2. The reserve was served in the order of the queue, so a large first waiter blocked it.
3. A forwarded write kept its reservation until its reply was sent, although its payload was gone.
4. The memory for segments was a FIFO semaphore, and all background reads were one tenant.

## Fix

Most of these requests need their memory while they wait: a forwarder must accept any reply, and a retried PUT needs its
body. So `FairBudget` has one rule for all of them: its *headroom* admits only a volume that holds nothing. A stalled volume
gets at most one request from it, and a healthy one returns to holding nothing. The reserve is now a separate pool with its own queue.
The write buffer's last quarter admits a volume above 1/64 of the buffer only if a quarter of that volume's usage stays free.

Considered and not built: an additional reserve of 32 MiB for each budget raises the memory bounds. A limit of half of the free
bytes for each volume leaves nothing beside 24 stalled ones.

**Cost:** volumes with several requests in flight share 96 instead of 128 MiB of reads, 32 instead of 64 MiB of forwarded reads
and of forwarded writes, and three instead of four full segments. Throughput was not measured.

## The budgets

| Budget | Can be held while waiting for | Verdict |
|---|---|---|
| Reads | the client, a replay, the lease, a GET | Headroom of one largest read |
| Forwarded reads; writes | the same, and a limit | Headroom of 32 MiB. A write's ends with the owner's reply. |
| Requests without data, local and forwarded | the same | Headroom of 8 MiB, and each connection's own 128 KiB |
| Demand and background GETs | a failing GET | Headroom of 4 MiB. Background reads count against the segment's volume. |
| Segments of checkpoints | a failing PUT | Now by volume, with a headroom of 24 and 8 MiB |
| Write buffer | a payload, a failing PUT | Safe beside two stalled volumes; beside more, only for small writes |
| Prefetch tasks | a failing GET | New. Nothing waits for it. |
| Records of evicted batches | the replica disk | New, by volume |
| API responses | the client | New. Nothing waits for it, and a holder is closed after 30 s. |
| Query gate; checkpoint slots | anything | Unchanged: the permits time out. |
| Reply queue; a gateway link's slots | the client | Unchanged: each belongs to one connection. |
| Admission of calls and handshakes; listings; jobs' volumes | a failing manifest, an owner | **Unchanged**: FIFO, and not by volume. Read, not tested. |
| The store client's permits | a failing request, through its backoff | **Unchanged**: FIFO for each attempt, so others are delayed, but progress. |
| The log's trim point | a volume whose segment PUTs fail | [Trimmed around it](held-trim-point.md), unless it keeps committing |

## Three stalled volumes filled the write buffer

Enough stalled volumes, with one request each, fill any headroom. With requests of 32 MiB, two fill a forwarding budget and three the
write buffer. A forwarder's reserve still admitted requests of up to 4 MiB, but the write buffer had none, and its first waiter blocked all others.

Each class of the buffer now has a reserve of 1/64, with its own queue, for volumes that use at most half of that. Its bytes do not count against
the first waiter, which therefore cannot starve. **Cost:** the other writes share 248 of 256 MiB, and one volume gets at most 186.

| Rejected option | Why |
|---|---|
| A budget for payloads that are being received | Its holders also wait for the buffer, so two volumes with failing PUTs would block all large writes. |
| Let any request that fits overtake the first waiter | Many small writers would starve a large one. |
| Close a slow sender early | A healthy client on a slow link looks the same. |

## Still open

For forwarded reads, superseded by [One memory limit for a server](memory-limit.md#requests-that-wait).

Larger requests of other volumes still wait: above 2 MiB for the write buffer, and above 4 MiB on a forwarder. Stalled small requests of a few more volumes also fill the reserve,
as an independent test, by a model, showed. Ending that needs a reservation
that grows as a payload arrives, and flow control on the forwarding link. Neither was built.

A failed shard no longer causes this: [its volumes return their memory](memory-of-a-failed-shard.md). Two more options for slow clients were considered, and not built:

| Option | Obstacle |
|---|---|
| Pause a slow payload, and return the part of its reservation that it has not received | Its buffer is allocated already. A paused write also ages in its socket, so it can be refused as abandoned. |
| The owner answers a limited volume's forwarded write at once, and the forwarder delays the reply without the payload | The reply needs a field for that delay, which forwarders of format 4 ignore. |

## Tests

`crates/server/tests/cluster/isolation/budgets.rs`, and the unit tests of `FairBudget`.
`slow_payloads_of_many_volumes_stall_no_large_write`, `two_limited_volumes_stall_no_large_read_of_their_forwarder` and
`log_is_trimmed_between_frequent_writes_of_a_volume_that_cannot_checkpoint` are expected failures.
