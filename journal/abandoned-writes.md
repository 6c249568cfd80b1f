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

A write whose peer has closed is always refused. That check is a system call, so its result is reused for 1 ms, unless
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
   later heartbeat, or has become subject to the refusal. Chosen. It refuses nothing new. The wait is about one heartbeat
   (250 ms) beside a healthy link and at most the stall limit, once per connection, and zero without such a link.

Two first versions of option 3 failed. One compared the link's resend time, which lags: a first write took 583 ms, above
the 500 ms that the test of moves allows, so heartbeats now carry their send time. In the other, a link that was itself
being held did not yet count as writing (seeds 14608 and 135483).

## Limits
- After a forwarder's failure, a resend within 2 s is not protected on a connection that was already open, or against a
  link whose first write the owner has yet to read.
- A client that resends in under 2 s and keeps the first connection open is not protected.
- A delay in the network between a plain client and its first server is invisible, unless the client has closed.
- Two independent clients that write the same range while one has a 2 s backlog get that connection closed.
  The bound lags one observation of an empty socket, so two consecutive backlogs of about 1 s can count as one.
- A client that closes its sending direction right after DISC loses the writes that were not yet applied, unacknowledged.
