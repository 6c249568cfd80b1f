# A failover under 512-byte writes stalled a mount for minutes

## How it showed
An independent test by a model wrote random sectors of a filled volume through a gateway, and killed the owner. I/O stalled
for 27 to 186 s. After a partition the stall reached the timeout, and the gateway exited and deleted its retained writes.

## Cause
Three mistakes. A write of part of a block reads that block first, the new owner's caches are cold, and a link applied each
write before it received the next: one GET at a time, for thousands of writes. The stall timeout ignored that the replay
advanced. And `attach` deleted its state after any end of the gateway.

## Fix
During a replay the server receives up to 512 writes ahead, starts the reads of their partial blocks, and still applies them
in order. Each queued write holds its share of the write buffer, so the queue is applied whenever an admission waits.

The gateway could instead have sent small reads ahead of its writes. That was not built: the reads would count against the volume's
limits, and the gateways that are already running would not gain from it.

Progress of the replay restarts the [stall timeout](limits-and-the-stall-timeout.md), and a gateway that fails
[keeps its state](discarded-retained-writes.md).

## Tests
`replay_of_partial_writes_on_a_cold_owner_takes_seconds` replays 2,400 writes to 1,200 distant blocks in the simulator, under the
checker. The random simulation had sub-block writes, but on volumes so small that one GET loaded them, and with no bound on a replay.
`gateway_that_has_timed_out_can_be_resumed` uses real processes. Both fail without the fix.

## Cost
Up to 512 concurrent reads for each replaying link. No change of protocol. Outside a replay, partial writes to cold blocks still take
one round trip each, as on a plain connection.

## A remaining case: TRIMs
An independent review of this fix, by a model, put a TRIM after each write, and the replay took 90 s. A write of zeros reserved the
write buffer only when it was applied, so the queue was emptied before any later write of data, to avoid a deadlock. During a replay
it now reserves the buffer when it is received, like any other write. `replay_of_partial_writes_between_trims_takes_seconds` fails without this.
