# Several connections commit more slowly than one

## Problem

The goal was a `replicated` commit p99 with four connections of at most 1.25 times that of one. Three waits prevent that. Each applies to a write
that replaces another connection's data, and protects against an abandoned write:

| Wait | Where | Protects against |
|---|---|---|
| The store's `Date` | a server, for `replicated` volumes | [a stop of all members' clocks](stop-of-all-members-clocks.md) |
| 25 ms after a silence of 2 s | a server | [a stalled proxy](close-behind-a-proxy.md) |
| 100 ms after a silence of 2 s | a gateway's socket | the same |

**The goal is missed with default settings.** It is met with `skip_overwrite_waits`, which gives up those protections.

## Measurements

Release builds without LTO ran alternately, three times each, on an otherwise idle host with 32 cores. Each scenario had 8 cores for three servers, an in-memory store with 50 ms
and `snapdisk bench --verify`, and measured 10 s. Half of the volumes had four connections, and the others one. The plain loads had 120 volumes at 20 commits a second, and the
gateway load had 96 at 2. All offsets follow a Zipf distribution.

| Load | Variant | Commit p99 with four, ms | With one, ms | GETs a second |
|---|---|---|---|---|
| plain `reference` | before | 56, 54, 54 | 11.5, 6.1, 7.3 | 67 |
| | **prefetch** | 23, 23, 22 | 11.9, 7.4, 7.0 | 201 |
| | no waits | 9.2, 7.3, 7.0 | 8.9, 7.4, 6.8 | 33 |
| plain `skewed` | before | 808, 717, 776 | 10.3, 6.4, 7.4 | 65 |
| | **prefetch** | 650, 127, 628 | 10.1, 7.5, 7.0 | 195 |
| gateway `skewed` | **with the wait** | 103, 103, 103 | 2.1, 2.0, 2.2 | 25 |
| | no wait | 3.6, 2.1, 3.5 | 4.0, 2.2, 3.0 | 26 |

The p90 of plain `skewed` fell from 565, 545 and 554 ms to 302, 29 and 59. The likely cause of its long tail is that waits queue up on the busiest volume's connections.
With the prefetch, `reference` had 76 or 77 PUTs a second against 75 or 76, and 2.8 to 2.9 server cores against 2.7 to 2.9. The read p99 with four connections was 4.0 to 7.9 ms against 7.4 to 11.9.

## Options

| Option | Result |
|---|---|
| **Prefetch the date when the earlier write is applied** | Kept. An overwrite waits only for the rest of that round trip. It costs up to 50 GETs a second on each server with such a volume. |
| Let the prefetch be the GET that a write awaits | Not built. A pause can delay a GET in flight beyond 0.4 s, which counts as an outage and skips the check in the very case that needs it. |
| Use the peers' heartbeats as evidence of time | Not built. In `stop_of_all_members_clocks_is_detected_with_an_available_store`, all servers stop together, and their clocks agree. |
| Acknowledge at once, and undo the write if a stop or a close follows | Not built. A healthy client can send the same write, flush it and close within that time, and would lose saved data. |
| Undo it only if the client has not read the reply | Not built. The tests' proxies never read replies, so they would pass, but a real proxy does. |
| Wait only if the first request after a silence is a conflicting write | Not built. A proxy's backlog can start with other requests. |
| No waits | Kept behind `skip_overwrite_waits` and `attach --skip-overwrite-waits`. |

Until the date or the close arrives, a healthy client and an abandoned write produce the same bytes at the same times. So no rule can reply sooner to one of them.

## Connections that are closed although they are healthy

Both known issues stay open. Nothing was built for them.

- **[A forward step of the store's clock.](step-of-the-stores-clock.md)** Refusing only each connection's first writes after the step would narrow it. But in the test, the second connection's first write
  overlaps the other's, exactly like the abandoned write after a stop of the only server's clock.
- **A delayed connection beside another writer.** A write that arrived before the other was acknowledged could be acknowledged without an effect. That needs an upper bound on its arrival, which a paused
  forwarder has only for its socket's last request, and a comparison of two clocks that can both stop. An [earlier prototype](limits-of-abandoned-writes.md) lost an acknowledged write that way.
