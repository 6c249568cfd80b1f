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

This concerns an arbitrary NBD client. Its write has an offset, a length, a payload and a cookie that may be local to its connection. Take these two
histories, in which every server receives the same bytes at the same times on its own clock, and every keepalive is answered:

| | Connection 1 | Connection 2 | A final read must return |
|---|---|---|---|
| A | The client sends X at 0 s. A proxy holds it until 6 s. | The same client resends X at 3 s, and saves Y at 4 s. | Y |
| B | The client sends X at 6 s, with no delay. | The same client writes X at 3 s, and saves Y at 4 s. | X |

B is ordinary use of two connections: a bitmap block returns to its earlier value. Applying X is wrong in A, and acknowledging it
without an effect is wrong in B. The only answer that is safe in both is to close connection 1. This pair forces that only for a write that
repeats an overwritten payload. But a client need not resend: without X at 3 s, both histories still look alike, and B is then any rewrite
of a block on another connection. A kernel client with two connections does that all the time.
The server cannot ask: NBD has no request from server to client, and a proxy answers on the level of TCP. The same pairs, with shorter
times, cover a resend within 2 s.

A review, by a model, refuted two claims of an earlier version of this argument:

- It does not cover a pause that stops the owner's clock, which [the store's clock reveals](stopped-owner-clock.md).
- It does not cover Linux's client, whose cookies are device-wide: a tag, and a count of that tag's uses. A late X has a lower count than its resend.
  NBD does not say which connections are one device, so a server that relied on this would close the connections of two hosts that share a volume.
  This was not tried. Linux waits 30 s by default and then closes the connection, so only a proxy that holds data for that long exposes it.

**A healthy connection that is closed** is the same pair with the other answer. A write has waited 2.5 s in a paused forwarder, and another
connection has written its block. If that was the same client, the write must not be applied. If it was another, the first still waits. An
acknowledgement without an effect would order it before the other write, but that is wrong if it was sent after that write's reply, and
the forwarder knows only that it arrived during the pause. So the connection is closed.
