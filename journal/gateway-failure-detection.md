# How a gateway finds the next owner

## Problem
A paused or cut-off owner closes no connection, so the gateway must notice silence within a fraction
of a 3 s stall. But silence also comes from a store outage or an overloaded host, where reconnecting
thousands of gateways only adds load.

## Options
These were reasoned about; only the last was built.

| option | why not |
|---|---|
| A timeout on each request | Backpressure and a slow store look like a dead server. |
| Heartbeats that only show that the process runs | An owner that has lost the store sends them for ever, and may never learn that it was replaced. |
| Reconnect on silence | A store outage becomes a reconnection storm, and a false alarm a stall. |
| **Heartbeats that need the lease; on silence, keep the link and ask other servers** | |

The owner sends its progress every 200 ms, independently of its receive loop. After 500 ms without a
byte, the gateway asks other servers for the owner, and switches only if they name another one. They
answer only with an owner that holds its lease, so in a store outage the calls just wait. A gateway
has at most four calls open, started 500 ms apart, so one paused server does not delay the search.
In the tests with store outages of 5 to 90 s, each gateway reconnects at most once.

After a closed link the gateway asks the old owner first: a dead one refuses at once, and a live one
answers when its move is complete, so the gateway cannot take the volume from the move's target.

The first version stalled until its timeout if only the gateway was cut off from a healthy owner. Now,
after 10 s of failed attempts on a confirmed owner, it asks another server to take the volume by a
planned move.

## Measurements
The longest stall over 40 loaded volumes, with a store latency of 50 ms:

| fault | virtual time, 4 seeds | real processes, 3 runs, oversubscribed host |
|---|---|---|
| killed | 2.15 s | 2.40, 1.86, 2.26 s |
| paused | 2.15 to 2.16 s | 2.01, 2.25, 1.90 s |
| cut off from the store | 2.82 to 2.85 s | |
| cut off from all but the store | 4.38 to 4.48 s | |
| cut off from the gateway only | 21.5 s | |
| all volumes moved | 0.25 to 0.27 s | 0.34, 0.32, 0.32 s |

An owner without the store first took 3.01 s. It still answers pings, so its monitors allow it one
more renewal interval, and their polling period stretched that by a third. The grace period now
allows for the polling.
