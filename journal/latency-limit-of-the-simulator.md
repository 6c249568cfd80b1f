# Two seeds exceeded the latency limit without a fault

The simulator allows a request 100 round trips to the store in a run without faults, so that a wait for a timer reveals a lost wake-up.
Two seeds exceeded that by 2% or less. Both had a write buffer of 16 KiB, and a checkpoint for each flush. Neither was a bug of the server.

| Request | Cause | How it was shown | Correction |
|---|---|---|---|
| A plain write took 1.54 s, against 1.51 s. | Another connection of its volume had a backlog, so the write waited for the documented 1.2 s for older requests. [An earlier seed](two-failing-seeds.md) had the same wait. | A debugger printed each `write_waited_for_older_requests` between the log lines. They end 1.2 s after the request. | The limit adds the measured time of such waits on one server, up to 1.2 s. |
| A gateway's write took 2.01 s, against 2.01 s less 6 ms. | Five volumes took turns in the buffer, with a checkpoint of three round trips in each turn. The eighth request of a queue therefore needs about 120 round trips. | The latencies of its connection grew steadily from 0.5 s, and all volumes made progress. | If the buffer cannot hold one request of each volume, each earlier request of the volume adds one checkpoint of every volume. |

Two corrections of the second case were wrong, and the seed failed again at a later request:

- The first guess was a backlog of writes that the gateway had already acknowledged. But the writes that completed at once were those of a plain client, which the attachment refused. The gateway retained less than 32 KiB.
- The second counted only the earlier requests of the same connection. A gateway sends those of all its connections over one link, in order.

A higher constant was rejected, since it would weaken every seed. Both terms are zero for a request without such a wait or queue.
