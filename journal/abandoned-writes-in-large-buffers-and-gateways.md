# Abandoned writes in a large socket buffer, and on a gateway's socket

## How it showed
Independent tests of the environment, the gateway and the promises, by models, each saw an abandoned write replace a newer, saved one:

1. It had waited 3 s in a server's socket, behind about 35 MiB of other writes.
2. It had waited 3 s in the socket of a paused gateway, behind reads whose replies the client did not read.
3. A stalled proxy delivered it to a gateway 5 s late, and the client's close 10 ms after that.

## Cause
A server concluded that its socket was drained once it had read 16 MiB. Linux now grows a receive buffer to 32 MiB.
A gateway had only the rule for closed connections, and knew nothing of a write's age.

## Fix
**Servers** measure the receive queue with `FIONREAD` after each MiB, and keep the 16 MiB for the client's side. Setting
`SO_RCVBUF` was not tried: `rmem_max` often caps it at 208 KiB, which would limit throughput.

**Gateways** sample the length of every socket, which gives each request an arrival interval. A Unix socket holds all that its
client has sent, so a write that follows another's reply never looks older than that one, and the servers' delay of
acknowledgements is not needed. A write waits for a backlog that is 2 s older. If it has to pass that backlog, the backlog's
overlapping writes are refused. After a silence, a write that overlaps another connection's waits 0.1 s for a close.

The first version also refused the second of two overlapping writes that arrived during one pause of the gateway, as a server
does. Two of 400 simulator seeds then lost a healthy connection, and the fault test requires such connections to survive pauses
and reloads too. That left [a gap](overlapping-writes-in-one-pause.md).

## Tests
`write_at_the_end_of_a_large_socket_buffer_is_refused`, and `abandoned_writes/gateway_socket.rs` of the cluster tests.

## Cost
One system call for each MiB on a server, and up to ten a second for each connection of a gateway. With several connections to a
gateway, a rewrite on one that was silent for 2 s takes up to 0.1 s longer. So does its first write of any range, once the others
have written 1,024 ranges meanwhile. A connection whose backlog is passed by 65,536 ranges is closed at its next write.

## Two faults of that fix
An independent review, by a model, found both.

**A proxy's backlog of 256 KiB still replaced saved data.** The gateway waited for the close without reading, so the proxy was
blocked on the full socket. It now reads up to 64 MiB ahead, and repeats the wait, at most ten times, while each brings 32 KiB.
A write of another range no longer ends the check while input is queued behind it. The cost is that memory for each such
connection, and up to 1 s instead of 0.1 s. The test is `proxy_backlog_above_the_socket_buffer_is_refused`.

**A reload closed a healthy connection** whose backlog another connection had passed with a disjoint write, because the new program
replaced the passing ranges by the whole device. It now inherits the ranges and the arrival samples, in a memory file, since they
can exceed an environment variable. The test is `backlog_is_refused_after_a_reload_only_if_its_range_was_written`.

## What remains
- A proxy that delivers the close more than 0.1 s after the write, or never, or whose backlog a reload interrupts.
- More than 16 MiB in a client's own send buffer.

## Two regressions of the wait for a close
An independent test of that wait, by a model, found both. Neither needs a fault.

**A write to any range during the wait refused the writes before a `DISC`,** because the gateway compared only write numbers. Each
connection now lists the ranges that others have written since it was last seen open, and only an overlap refuses. Beyond 65,536
ranges, every range counts. The cost is one list entry for each write and other connection. The test is
`write_before_disc_is_applied_beside_a_disjoint_writer`.

**The read-ahead's limit was for each connection:** 16 took a gateway to 1,092 MiB. Now two connections at a time may read more than
256 KiB ahead, and the others wait. A shared count of bytes was rejected on paper: it splits evenly, so that no connection reaches its
close, and all must then be applied or closed. The cost is that wait, and a closed connection if it lasts 60 s, as it can in a store
outage. The test is `read_ahead_has_one_limit_for_all_connections`.

That design was [replaced](proxy-backlog-above-the-read-ahead.md).
