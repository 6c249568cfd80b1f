# The CPU time of idle and of busy gateways

## Problem
500 idle `attach` processes took 0.45 cores. The goal was 0.1 cores for 1,000, and 200 µs for each commit of a busy gateway.

Other work saturated the machine during all runs below, which inflates CPU times and makes latencies meaningless. Counts of wake-ups are more reliable.

## Idle attachments
The first guess was that [one process](host-agent.md) would suffice. It did not: a debug build took 0.40 cores for 1,000 attachments, and 0.44 with a client on each socket,
in 3,500 wake-ups a second. By the code, each attachment had about 15 events a second, and a kernel device 6 more.

| Event | Each second, before | After |
|---|---|---|
| The server's heartbeat | 5 | 0.5: after 6 s without a request, the server only answers the gateway's heartbeats |
| The timer of its silence | 2.5 | 0.5 |
| The tick of the stall timeout | 2 | 0.25 |
| The sample of a sole connection | 4 | 1 |
| The status, the saved addresses and the gateway's heartbeat | 2 | 2 |
| A device's records that its socket is open | 6 | 0.07: each 1% of the stall timeout, at most 30 s |

The remaining timers are aligned to an eighth of their interval, so a thread wakes once for many of them. A release build now takes **0.028 cores, or 0.040 with a client on each socket**,
on three threads. On one thread it took 0.039 and 0.054. The changes were not measured separately, nor were kernel devices.

The silence of an idle link counts from the first command that is not answered, so a request has the same stall as on a busy link. An idle gateway notices a paused owner up to 2 s later,
which is about when the takeover completes. The server still checks the volume's size every 200 ms, since a resize waits for the gateway. A server of format version 3 ignores the flag, and keeps its rate.

## Busy gateways
The load is `snapdisk bench reference --span 1MiB --verify` on 40 `replicated` volumes, for 6 measured seconds. A commit needs four wake-ups: its writes, their reply, the flush, and its reply. Its half read adds one.

A profile showed 8.5 wake-ups, half of the time in the kernel, and no function of the gateway above 2%. Linux reports a Unix socket as writable whenever its peer reads, and tokio subscribes to that,
so each reply caused another wake-up. The gateway now subscribes only after a full send buffer.

| Variant, in alternating runs | Wake-ups for each commit | µs for each commit |
|---|---|---|
| `attach`, before | 7.4, 7.1, 7.7, 7.7 | 1112, 1129, 941, 811 |
| `attach`, after | 5.9, 5.3, 6.0, 5.5 | 907, 1037, 873, 825 |
| The agent, after | 1.9, 3.1, 3.5, 2.0, 2.1 | 488, 431, 544, 461, 517 |

The goal was not shown. The first variant takes about 500 µs on an idle machine, so the agent's half of it suggests 250 µs, which was not measured. The agent's figure also benefits from
the overload, in which events queue up and share a wake-up.

What remains is the cost of a wake-up with cold caches. [Acknowledging writes from the ring](acknowledging-writes-from-the-ring.md) would remove one, but is unsafe. Filling one thread of the agent before the next
should remove more, and was not tried.
