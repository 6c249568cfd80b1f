# An abandoned write from a pause of a gateway replaced a newer one

## How it showed
An independent test of the promises, by a model. While a socket's gateway was stopped for 3 s, a client gave up on a write without closing its connection,
and sent newer data on a second one. The gateway acknowledged both, and kept the older data.

## Cause
Both writes were in one sample of the sockets, and counted as concurrent. A reload that waited for a client or a server sampled nothing either.

## Fix
A reload samples the sockets while it waits, before and after its `exec`. It thus applies such writes in their order, and closes no connection.

After a pause of 2 s, the gateway applies one of the writes and closes the connection of the other, as a server does. If that one was the newer, its
client gets no acknowledgement, and sends it again.

## Why one connection has to close
The gateway finds a write of one block on each of two open connections. In one history a client abandoned the first and sent the second, so the second must win.
In another it did the reverse. In a third, two independent clients sent them at once. The sockets hold the same bytes in all three, so no gateway can acknowledge both.

Other sources of the order were examined on paper. A Unix stream socket has no `SO_TIMESTAMP`. The ready list of `epoll` orders only each socket's first
byte. Queued `O_ASYNC` signals carry no byte counts. A sampling process would be frozen with the gateway's cgroup.

## Tests
`write_from_the_start_of_a_pause_does_not_replace_one_from_its_end` and `overlapping_writes_that_arrive_during_a_reload_keep_their_order` fail without the fix.
The simulator now abandons writes in a pause; its mutation is `gateway-applies-both-writes-of-a-pause`, which 15 of 900 seeds detected.

The simulator and the fault test required the third history to keep both connections, which contradicts the order of the other two. They now accept a
disconnect only for a connection whose unacknowledged write overlaps another connection's, both in flight during a pause of 1.5 s or more.

## Cost
That disconnect. A client with one connection, or one that waits for a reply before it rewrites a range, never sees it.
