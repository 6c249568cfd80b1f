# A write that waited in a server for under 2 s replaced a newer one

**Found by** an independent test of the [limits of abandoned writes](limits-of-abandoned-writes.md), by a model.

**Symptom.** A server was paused for 1 s with a write X in its socket. The client gave up after 0.7 s without a close, and sent Y on another connection. X replaced Y.

**Cause.** Before its resend time, nothing ordered a write against those of other connections.

## A failed attempt: acknowledge X without an effect
A prototype dated each write with `tcpi_last_data_recv`, which a forwarder passed on. Rule 1 dropped a write if another connection had overlapped it since its
arrival. Rule 2 dropped it only if that other write had also arrived later, and took the later of two conversions to the owner's clock, so that one stopped clock
could not make it too early. These are the runs of 5 that lost an acknowledged write, on two real servers:

| History | Before | Rule 1 | Rule 2 | The fix |
|---|---|---|---|---|
| The forwarder is paused for 1 s with X. Y goes to the owner. | 5 | 0 | 0 | 0 |
| The owner is paused for 0.9 s with X and Y. | 2 | 2 | 0 | 0 |
| The same, and a read follows on X's connection. | 3 | 5 | 5 | 0 |
| The forwarder's clock stops for 0.6 s, in which Y is saved. X is sent **after Y's reply**, and waits there while the owner's clock stops for 0.7 s. | 0 | 5 | 5 | 0 |

In the last three rows, the fix closes a connection.

Either order of concurrent writes is linearizable, but the server does not know which one is abandoned, so rule 1 also drops Y. In the last row both rules lose
the write of a client that abandoned nothing.

The third row needs a time for each request, which Linux does not keep. It merges the segments of a socket that is not read: with `SO_TIMESTAMPING`,
requests that were sent at 0 and 0.9 s both had the time 0.9 s, as had two that were sent at 0.85 and 0.9 s.

## Fix
No write is acknowledged without an effect.

- A write waits while another connection's resend time is 0.5 s before its own, and has not passed. So X is applied first, or is refused later.
- The requests from a process's pause of 0.7 s have no known order. Their resend time is the end of that pause, so the second of two overlapping ones is refused.

The first version of that closed a healthy client of two connections in 16 of 16 pauses. The delay of acknowledgements had cached the resend times from before the pause.
It now reads them again after each tick and each control request (0 of 16).

An independent test, by a model, found that a second pause moved the resend time of a write from the first one forward. Each connection now keeps its first pause.

## A failed attempt: wait for the connections that have yet to follow a move
It passed `write_in_a_briefly_paused_forwarder_precedes_a_later_write_on_the_next_owner`, which is now expected to fail. But a rolling upgrade under load then stalled a healthy
writer for 1.6 s and closed it. From its logs: two other connections belonged to a server that had exited, which the owner cannot always tell from a paused one.
The wait also ended by the connection's resend time, not by the earlier one of the released write. That is corrected, and the wait for absent connections is removed,
since a planned move must close nothing (`write_does_not_wait_for_a_connection_that_does_not_follow_a_move`).

## Tests
`abandoned_writes/arrival_order.rs` in the cluster scenarios. The simulator has no mutation, since its clients close a connection that they abandon before 2 s.

## Cost
A paused forwarder, a backlog above 0.5 s or a slow forwarded payload delays the writes of the volume's other plain connections by up to 1.2 s.
Connections with overlapping writes in flight can be closed after a pause of 0.6 s.
In three alternating runs of debug builds, four fio connections wrote 652 to 805 MiB/s before and 703 to 821 after; forwarded, 480 to 489 and 467 to 490.

## Limits
The 0.7 s follow from the ticks of 0.1 s and the heartbeats of 0.25 s. Shorter periods would lower them, but a delay in the network needs 2 s anyway.
If Y also waits behind a backlog, the bounds do not order the two.
