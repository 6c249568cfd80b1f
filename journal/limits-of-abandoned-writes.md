# What remains of abandoned writes

Each case below is a pair of histories in which every server receives the same bytes at the same times on its own clock, from clients, peers and the
store. So the servers act alike in both. "Saves" means that the write and a flush were acknowledged. All writes are to one block.

A server has four answers to a write X on an open connection:

| Answer | Wrong or useless if |
|---|---|
| Apply it | its client has abandoned it, and has saved Y since |
| Acknowledge it without an effect | it was sent after Y was saved |
| Fail it, or close the connection | its client still waits: the data is safe, but a healthy mount fails |
| Wait | nothing more arrives; this only postpones the choice |

NBD has no request from server to client, and a client need not close a connection or resend a write that it gives up.

## 1. A proxy holds the write, and no close follows

| | Connection 1 | Connection 2 | A final read must return |
|---|---|---|---|
| A | The client sends X at 0 s, and gives up at 3 s. A proxy holds X until 6 s, and answers keepalives. | It saves Y at 4 s. | Y |
| B | The client sends X at 6 s, through the same proxy. | It saves Y at 4 s. | X |

Only failing X is safe in both. But B is any rewrite of a block on another connection, which a filesystem with two connections does all the time.
So no server is both safe in A and usable with several connections. A close that arrives later than any chosen wait is the same pair:
in B, the client exits after its reply. The [wait for a close](close-behind-a-proxy.md) only moves that boundary.

Two refinements would narrow A without removing it, and were not built:

- If the client also resends X on connection 2, a server could fail only a write that repeats an overwritten payload. B is then a bitmap block that
  returns to its earlier value, which is still ordinary use.
- Linux's cookies are device-wide, so its late X has a lower count than its resend. NBD does not say which connections are one device, so in B
  connection 1 can be another host with a lower count. This rule would protect Linux clients, and fail hosts that share a volume. Linux also closes a
  connection at its timeout, so it is exposed only if the proxy delays that close.

## 2. The client gives up within 2 s

| | Connection 1 | Connection 2 | A final read must return |
|---|---|---|---|
| A | The client sends X at 0 s, and gives up at 0.5 s. The network delivers X at 1 s. | It saves Y at 0.8 s. | Y |
| B | The client sends X at 1 s. | It saves Y at 0.8 s. | X |

This is the first pair without a proxy: a lost packet leaves no trace in the server's socket, and 1 s is below the gap that keepalives reveal.

If X instead waits inside a server, the pair does not apply. That is [fixed](write-abandoned-before-the-stall-limit.md) for a client that waits 0.7 s.

The pair assumes a passive server. One could delay Y's reply until the client's kernel answers a TCP probe on connection 1, and compare that answer's
sequence number with the bytes received. The socket API does not expose that number, so a server would need a packet socket and `CAP_NET_RAW`. A proxy would answer
in the client's place. It was not built.

## 3. A short stop of a server's clock

A single server is paused, with its network stack, for 0.7 s that its clock omits. X, which its client sent at the start, then waits for 1.4 s behind
a backlog. The client gives up after 2 s, and saves Y. In the other history there is no pause, an independent client sends X 0.7 s later, and
still waits. The store's `Date` has whole seconds, and its clock can be stepped, so the same dates fit both. This is case 2 with a larger limit: a client
that keeps its connection open must wait 4 s instead of 2.

**This pair does not cover a cluster.** There, [a peer's clock shows the stop](short-stop-of-an-owners-clock.md).

Likewise, if all three members of a replica set stop together, the store's next date shows it. In a store outage nothing does. Otherwise
a write could await that date, at the cost of the store's latency, which is what the class exists to avoid.

## 4. A healthy connection is closed

X has waited in a forwarder that was paused for 2.5 s with its kernel, and so knows only that it arrived during the pause.

| | Connection 1 | Connection 2 | X must be |
|---|---|---|---|
| A | The client sends X at 0 s, and gives up at 2 s. | It saves Y at 2.3 s. | without an effect |
| B | The client sends X at 2.4 s. | It has saved Y at 2.3 s. | applied, if it is acknowledged |

Only failing X is safe in both, and that is what the server does. Unlike in case 1, B needs a stall of 2 s, so the price is rare. An error reply
instead of the close would keep the connection, but give the filesystem EIO where a close lets a client resend.
`delayed_connection_survives_beside_another_writer` is expected to fail.

**This pair does not cover a paused process**, whose kernel keeps running. At the resume, `tcpi_last_data_recv` was about 2,500 ms in A and 104 ms in B,
yet the server closes both. A [prototype](write-abandoned-before-the-stall-limit.md) that used this time kept the connection in A in 5 of 5 runs, against 0 of 5.
It was discarded: the kernel dates only the last request of a socket, and with two stopped clocks it dropped the acknowledged write of B in 5 of 5 runs.
