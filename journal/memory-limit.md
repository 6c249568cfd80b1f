# One memory limit for a server

## Problem

Operators had two sizes to set, and the RSS could reach more than twice their sum. A dozen other budgets were constants, which
together allowed about 1.3 GiB. Nothing bounded connections, manifests or the allocator's free ranges.

The loads below ran on three real servers, which shared three busy cores with the store and the clients. Each row is one run, and every read was checked.

- *Bulk*: 12 volumes of both classes with three connections each, which write, flush and read 64 KiB to 32 MiB, a third of them through a forwarder. After 12 s
  the store fails for 10 s. Then `gc` runs, and 15 s later the busiest server is killed.
- *Connections*: each sends 8,000 reads, or reads, flushes and writes, during a store outage, and reads no reply.

Before this change, the release build reached 1,239 MiB under *bulk*, and 1,321 MiB with 4,000 connections. Both peaks came after the outage.
With the new metrics, the write buffer and the reads explained 125 of 922 MiB during that outage. An idle connection cost about 80 KiB.

## Options

| Option | Result |
|---|---|
| Divide the limit among the worst cases of all budgets | Rejected by calculation. They rarely peak together, 4,096 stalled connections alone can hold 1 GiB, and any allocation that nobody thought of still breaks the limit. |
| One pool from which every budget borrows | Not built. A read needs a fetch, a write needs a checkpoint's segment, and two servers forward to each other, so one pool can deadlock. |
| Count live bytes in the allocator | Not built. It costs an atomic operation for each allocation, and misses the free ranges, which were [half of the RSS](allocator.md#growth-in-long-runs) in a long run. |
| Stop admitting requests above a threshold | Rejected. If idle state keeps the RSS high, all volumes stall for ever. |
| **Scale the budgets from the limit, and reduce them while the measured RSS is high** | Chosen |

## Decision

The table in `crates/server/src/memory_limit.rs` scales each budget with the working memory. The default limit of 2 GiB gives exactly the earlier constants, so the
request paths of a default server do not change. The budgets bound how fast the RSS can grow.

A thread samples the RSS, more often as it nears a threshold. Above that it returns freed memory. If that is not enough, the cache gives up the excess, each
budget admits a quarter, and connections stop using their own budgets and large read buffers. An unused budget still admits any request, so pressure that never ends
makes a server slow but does not stop it.

The first threshold left two fifths of the working memory for requests that were already admitted. With a limit of 512 MiB, *bulk* then reached 515 MiB after the
outage. So the margin is now a half, and the number of log entries in flight also follows the limit, since each is a second copy of its writes.

## Results

Debug builds. The peak is the highest `VmHWM` of the three servers.

| Load | Limit | Peak RSS in MiB, for each run |
|---|---|---|
| *Bulk* | 512 MiB | 433 and **559** |
| *Bulk* | 1 GiB | 652 |
| *Bulk* | 2 GiB, the default | 1,282 |
| 1,000 connections | 512 MiB | 335 |
| 2,000 connections | 1 GiB | 647 |
| 4,000 connections | 2 GiB | 1,279 |
| `mixed_load_and_a_store_outage_stay_below_the_limit` | 512 MiB | 337 |

### The excess at 512 MiB

The peak of 559 MiB came in the seconds after the outage. The suspect was the reload of evicted `replicated` writes of 32 MiB: they have left the write buffer, and the log
bounded its entries in flight by count. An independent test, by a model, bounded those entries and the reads of evicted batches in bytes, and alternated release builds under *bulk*:

| Limit | Build | Peak RSS in MiB, for each run |
|---|---|---|
| 512 MiB | By count | 465, 428, 448, 458, 415, 452 |
| 512 MiB | In bytes | 493, 439, 444, 425, 492, 466 |
| 768 MiB | In bytes | 524, 561, 520, 509 |

**So the guess was wrong**, or this load rarely meets that case. The bounds stay, since they remove a worst case of 256 MiB. The likelier cause is that each stage admits one request
of any size, even under pressure, and a server with replicas has about a dozen stages: 32 MiB in each nearly fill 512 MiB. No threshold can change that.
A server with a replica directory therefore now requires 768 MiB, where a quarter of the limit stayed free.

The index of dirty blocks is a second gap, and a known issue. A volume's share is at least a 64th of its budget, so hundreds of volumes whose checkpoints all fail can exceed the limit.

## What the limit does not guarantee

It is a control loop, not a proof. Manifests of owned volumes, the disk cache's index, and the records that peers stream to this server's replicas are measured but
cannot be reduced. A thread that gets no processor time cannot react either.

## Requests that wait

A forwarder reserved a read's memory when it sent the request, so two volumes under a bandwidth limit held the whole budget without any data.

| Option | Result, by reasoning |
|---|---|
| Reserve when the reply arrives, and wait for memory | The wait blocks the link's heartbeats, so the owner closes it, and with it an innocent client's connection. |
| Split the read | A simple reply needs all pieces, so the earlier ones hold memory while the last one waits. |
| **Return the reservation after 0.5 s if others wait; discard the data and repeat the read if no memory is free at its arrival** | Chosen. A read is sent at most twice. |

The same rule does not carry over to writes, since a payload cannot be discarded and requested again. `slow_payloads_of_many_volumes_stall_no_large_write` stays an
expected failure, and so does the case of limited writes through a forwarder, which keeps each payload until the owner's reply. These designs were considered, and none was built:

| Option | Why not |
|---|---|
| Charge a payload as it arrives | Partial payloads can fill the buffer, and none can finish. One must be allowed to exceed it, which serializes slow senders into their timeouts. |
| A slow payload returns its unfilled part, and waits for a separate budget | A sender that slows down near its end still holds almost all of it. A pause within a payload also changes the evidence by which [abandoned writes](abandoned-writes.md) are refused, and needs its own review. |
| Apply a large write in pieces, or spool it to the disk | Either ends the stall completely. The first changes what a crash can tear, and a gateway's numbering. The second needs a disk, which a server may lack. |
