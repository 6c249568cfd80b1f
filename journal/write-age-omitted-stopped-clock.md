# The age of an abandoned write omitted a pause that stopped the clock

**Found by** a review of the assumptions on clocks, by a model.

**Symptom.** A forwarding server was paused for 4 s with its clock stopped. Its client saved a newer write through the owner.
The old write arrived a second after the pause, counted as young, and replaced it.

**Cause.** The first heartbeat after the pause replaced the sample of the owner's clock, which had kept the write old.

**Fix.** If the owner's clock has advanced by 0.5 s more than the forwarder's allows, the forwarder keeps using the earlier sample
for the length of the pause plus 2 s, as after a partition.

**Test.** `age_of_a_write_includes_a_pause_that_stops_its_forwarders_clock`.

**Cost.** In that time, a write that overlaps another connection's closes its connection.

## What cannot be fixed

An NBD write has an offset, a length, a payload and a cookie that is local to its connection. Take these two histories, in which every server
receives the same bytes at the same times on its own clock, and every keepalive is answered:

| | Connection 1 | Connection 2 | A final read must return |
|---|---|---|---|
| A | The client sends X at 0 s. A proxy holds it until 6 s. | The same client resends X at 3 s, and saves Y at 4 s. | Y |
| B | The client sends X at 6 s, with no delay. | The same client writes X at 3 s, and saves Y at 4 s. | X |

B is ordinary use of two connections: a bitmap block returns to its earlier value. Applying X is wrong in A, and acknowledging it
without an effect is wrong in B. The only answer that is safe in both is to close connection 1. That would close a connection whenever it
writes a block that another has written since its last reply, which a kernel client with two connections does all the time.
The server cannot ask: NBD has no request from server to client, and a proxy answers on the level of TCP. The same pair, with shorter
times, covers a resend within 2 s.

It also covers a pause that stops the owner's clock and ends before a takeover: in A the pause holds X, and in B there is none. Only
an outside clock separates those. The store's `Date` header is one, with a resolution of a second, and a forwarder's is one for its own
connections. Neither was tried. With two servers and the default lease, such a pause of 2 s causes a takeover, which ends the connection.

**A healthy connection that is closed** is the same pair with the other answer. A write has waited 2.5 s in a paused forwarder, and another
connection has written its block. If that was the same client, the write must not be applied. If it was another, the first still waits. An
acknowledgement without an effect would order it before the other write, but that is wrong if it was sent after that write's reply, and
the forwarder knows only that it arrived during the pause. So the connection is closed.
