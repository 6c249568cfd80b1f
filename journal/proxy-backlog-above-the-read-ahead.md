# A long backlog of a proxy replaced newer writes, and an outage closed healthy connections

## How it showed
Independent tests of the gateway, by models, found the first two. The others came from reading the code for this fix.

1. A stalled proxy's backlog of abandoned writes was applied if it exceeded 64 MiB, or took over 1 s to arrive.
2. A store outage of over 60 s closed healthy connections of a socket.
3. An abandoned write was applied if its payload had waited for the write buffer, or if it followed 0.1 s of writes to other ranges.

## Cause
1. At either limit of the wait for a close, the gateway applied the write.
2. Two connections at a time could read ahead. They kept that right while they waited for the write buffer, and the others timed out.
3. The wait counted from the first request after the silence, although the proxy cannot close before the gateway has read its backlog.

## Fix
The read-ahead takes memory from one budget without waiting, and continues in a file without a name. Each chunk there has a checksum.
The wait starts at the first overlapping write, and lasts while input keeps arriving. At its limits, 4 GiB and 60 s, and after an error
of the file, the connection is closed. The search for `DISC` reads the chunks in place.

Refusing at 64 MiB without a file was rejected on paper: `fio` with several jobs of 128 requests of 1 MiB would lose its connections with no fault.

## Tests
In `abandoned_writes/gateway_socket.rs`, these failed before the fix: `proxy_backlog_above_the_read_ahead_limit_is_refused`, `slow_proxy_backlog_is_refused`,
`large_write_that_a_proxy_delivers_in_a_store_outage_is_refused` and `large_rewrites_on_several_connections_survive_a_long_store_outage`.
`proxy_backlog_that_starts_with_other_ranges_is_refused` and two tests of the file were added with it.

## Cost
Only a socket with several connections that write the same ranges pays.

- The first such write after a silence always waits 0.1 s, also if writes of other ranges preceded it.
- It waits until its client has stopped sending. A client that sends over 320 KiB a second for 60 s without any reply is disconnected.
- Above 128 MiB in flight, the gateway needs a writable `$TMPDIR` or `/var/tmp`.
