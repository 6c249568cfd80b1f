# A bandwidth limit failed a mount with EIO

## How it showed
Independent tests by models, without any fault. After a read-only client had queued reads and closed its connections, a 4 KiB write
of the gateway exceeded the stall timeout. A steady reader did the same to a writer, also with `--ephemeral`, and so did a deep queue alone.

## Cause
The meter charged each request on arrival, and nothing returned the tokens. The gateway always sent reads before writes. And the stall
timeout was a request's age, however well the queue before it advanced.

## Fix
- A request waits in a queue, and is charged when it leaves it. Returning tokens would not have shortened the deadlines of later
  requests, nor helped against readers that stay connected. So the gateway's requests also alternate with those of plain connections.
  A plain write is applied before its delay, and is therefore charged even if it is cancelled.
- Reads overtake earlier writes only until they are 1 MiB ahead of an equal share. Strict order would have put each read behind a bulk
  writer's whole backlog.
- The timeout of the oldest request restarts when an earlier request, or the replay, makes progress. Later requests do not count, so
  cached reads cannot hide a flush that never completes.

## Tests
`reads_of_other_connections_do_not_stall_a_limited_gateway`, `steady_reader_does_not_starve_the_writes_of_a_limited_volume` and
`queue_that_makes_progress_outlasts_the_stall_timeout` fail without the fix.

## Cost
On a saturated link, bulk reads get half of it instead of all. A request can take longer than the stall timeout. One step of the queue
can still take 96 s, with three requests of 32 MiB at the lowest limit, so a much shorter timeout than the default can expire. With
`--no-resume` the kernel's own timeout, the stall timeout plus 60 s, still applies to each request.
