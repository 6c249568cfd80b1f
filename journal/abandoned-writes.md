# Abandoned writes on plain connections

## Problem
A client gives up on a write that is stuck in a server, resends it on another connection, and writes newer data. The
stuck write must not be applied afterwards. NBD has no identifier that links the two, and the client may leave the first
connection open. Healthy clients must survive backpressure and store outages, which look much the same.

## Options
1. **Close a connection after a long stall.** Every store outage would disconnect every client. Not built.
2. **Refuse an old write if another connection has overlapped it since it arrived.** A filesystem rewrites hot blocks on
   any of its connections, so a backlog refuses healthy writes. Not built.
3. **Count only overlaps after the write's resend time**: its earliest send time plus the stall limit (2 s). A client
   cannot have given up sooner. After an outage, one connection can still drain first, and the client's next rewrite then
   lands in another one's backlog.
4. **Option 3, and delay the volume's acknowledgements while a connection has a backlog from before its resend time.**
   The client then cannot send that rewrite. Chosen. The delay only prevents refusals, so it can time out.

The first version of option 4 timed out after 2 s of any kind. The test with four connections, 128 requests in flight and
a 10 s outage closed a healthy connection. The timeout now excludes the time for which the volume is stalled anyway.

A write whose peer has closed is refused, unless DISC precedes the close (see below). That check is a system call, so its result is reused for 1 ms, unless
another connection has overlapped the write meanwhile.

## The earliest send time
"When the socket was last empty" is wrong in four ways:
- A reader that waits for 30 s cannot tell an idle client from its own paused process. A 100 ms ticker can.
- Tokio's cooperative scheduling reports `Pending` for a socket that has data, so the read is unconstrained.
- After a closed receive window, the socket is briefly empty while old data is still in the client's kernel. Emptiness
  counts one tick later.
- A saturated socket is never empty. It holds less than 16 MiB, so reading that much also advances the bound.

A forwarder does not pass an age, which would miss a delay in the network or in the owner. It converts the resend time to
the owner's clock, from the samples in its heartbeats.

A move takes the history of recent writes along. At first it took only the time of the last write, and the simulator showed
that this closed backlogged connections after a write anywhere on the volume.

## A forwarder that closes first
The resend time assumes that the client decides when to give up. If its forwarder stops, it reconnects at once, while
the owner still has the link's backlog and has not seen the close: a partition or a full receive window holds it. The
simulator found this three times in its first 204,000 seeds (`simulation-bugs.md`). These options were compared by reasoning only:

1. **`SO_LINGER` 0 on links.** A reset passes a full window, but not a partition, and a power loss sends none.
2. **Refuse a forwarded write that a newer connection has overlapped.** The send time is only a lower bound, so a client
   that opens several connections and rewrites a block would be disconnected.
3. **Hold a new connection's first write** until each link that was writing when it opened has closed, has delivered a
   later heartbeat, or has become subject to the refusal. Built, and later replaced. It refuses nothing new. The wait is about one heartbeat
   (250 ms) beside a healthy link and at most the stall limit, once per connection, and zero without such a link.

Two first versions of option 3 failed. One compared the link's resend time, which lags: a first write took 583 ms, above
the 500 ms that the test of moves allows, so heartbeats now carry their send time. In the other, a link that was itself
being held did not yet count as writing (seeds 14608 and 135483).

It left two windows: a resend on a connection that was already open, and a link whose first write the owner had yet to
read. A simulator that was biased towards them met one in about 7,000 seeds.

## Confirmation by the forwarder
Each of those options guesses from time. What the owner needs is a proof that the client sent the write that is about to
be replaced *before* it saw the forwarded connection end. Only the forwarder has it. Options, compared by reasoning:

1. **A lease of the forwarder.** Its death is visible to the client at once, so every write on another connection would
   have to wait for the lease to expire, or to be renewed.
2. **Discard the overlapped part of the older write** (the Thomas write rule). That needs an upper bound on the send
   time, and the refusal needs a lower one. Between the two, a write that followed an acknowledgement would be lost.
3. **Return the write to the forwarder, which resends it if its client is still there.** The link's backlog of up to
   64 MiB has to be sent again, to keep its order.
4. **Ask the forwarder on a peer connection**, only when a forwarded write overlaps a write of another connection that is
   newer than the link's last confirmation. Chosen. "Open" proves that all writes from before the question were sent while
   the connection was open. No clock takes part: the history's times are made strictly increasing, and serve as a sequence.

The forwarder marks a connection as closed before it closes the socket, so a pause between the two cannot give a wrong
answer. A link's first write always asks, since the history starts with "anything may have been written".

Another client can overtake the write during the round trip, and could do so forever. So after one such loss, other writes
to the range wait. They wait before they reserve memory, which the overtaken write may need. A forwarder that does not answer holds no
range, so a client that reconnects is not delayed at all, where the earlier design held it for up to 2 s.

The search for an overlap now covers all writes since the last confirmation, up to 2,048. With 4 KiB random writes on four
forwarded connections it took 11.7%, 8.7% and 9.2% of the owner's CPU samples. A table of the last write number for each
block hash reduced that to 1.4% and 2.0%. One write in 330 needed a confirmation. These were runs of 4 s at a load average above 100, so the rates mean nothing.

In seeds 0 to 999, whose clients overwrite each other on purpose, there were 41,672 confirmations, and 221 writes waited for a range.

## A write that outlasts an attachment
The history has only the writes of plain connections. A connection to the bare name had no token on its first owner, so it
survived an attach and a detach, and a write in its paused forwarder then replaced the gateway's data. This was found by
reading, and reproduced by `write_in_a_paused_forwarder_does_not_outlast_an_attachment`. Such a session now adopts the token at its
start, so that it ends with the attach, as it already did after a move.

## DISC and a half-close
A client may send writes, DISC and FIN at once, and the specification requires the writes to be handled. The close check
sees the FIN first: such a client lost writes in 43 of 200 tries.

1. **Apply a closed connection's writes unless they conflict.** A client that closed without DISC could reconnect, read a
   block, and then see it change. Not built.
2. **Look for DISC.** Chosen. Once the FIN has arrived, the rest of the stream is in the receive buffer, so it is bounded.

A half-close looks like a full one, after which the client may have reconnected. So these writes are still refused if
another connection has overlapped them since the connection was last known to be open. For a forwarded client, the
confirmation carries the age of that knowledge.

The gateway had the same fault once another connection had written. It has no history of ranges, so it notes its last write
number every 250 ms while a connection is open. A first version applied that number without looking for DISC, which
weakened the rule for a client that closes some time after it has resent.

## A partition between the client and its server
The age of a write began when it reached the server's socket. A client that was cut off for 5 s, resent elsewhere and saved
a newer value lost that value when its kernel retransmitted the old bytes. Options, compared by reasoning:

1. **Wait briefly for a close before an overlapping write.** It delays healthy writes, and a close can be a window behind.
2. **Keepalive probes each second, and the write counts as sent at the last packet before a gap.** A probe that is answered
   after the partition does not end it: the client's retransmission timer has backed off. From Linux's minimum of 0.2 s,
   the first retransmission after a partition of 4 s is due at 6.2 s (calculated).
3. **Option 2, and the gap counts until its own length has passed again.** Chosen, since the timer doubles.

`TCP_INFO` has only the time of the last packet, so it is read every 250 ms. Probes at 1 s would end a connection after at
most 127 s, so `TCP_USER_TIMEOUT` now sets the 10 minutes. The release fails the test with dropped packets, and this passes.

## Limits
- A client that resends in under 2 s is not protected if it keeps the first connection open, or if its close is still behind
  its own unsent data.
- A network that drops a client's data but passes its keepalive answers is invisible, unless the client has closed.
- Two independent clients that write the same range while one has a 2 s backlog get that connection closed.
  The bound lags one observation of an empty socket, so two consecutive backlogs of about 1 s can count as one.
  A confirmation cannot help: with two backlogs on open connections, either can be the abandoned one.
