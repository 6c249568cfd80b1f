# One write to a damaged block ended an attachment

## How it showed
An independent test of the gateway, by a model, wrote 512 bytes into a block whose stored copy was corrupt. All I/O stalled, and the
gateway exited at its timeout.

## Cause
The protocol could not fail one write. The server ended the link, and the gateway sent the same write first on the next.

## Fix
The server reports `WriteFailed`. If no owner has reported that write as applied, the gateway gives its number to an empty write and
opens a new link. The client gets EIO only once the empty write is durable, so that no resume can send the original afterwards.
An acknowledged write is kept and retried, since a later flush would otherwise succeed over a lost write.

## Tests
`partial_write_to_a_damaged_block_fails_alone` fails without the fix.
`acknowledged_write_to_a_block_that_is_damaged_later_waits_for_the_repair` guards the other case.

## Cost
One new event in the gateway protocol. A released gateway cannot decode it, and reconnects as it did before, so the fix needs both sides.
Each failed write costs a new link. A resume counts every recovered write as acknowledged, so a gateway that is killed while such a
write is in flight stalls until the object is put back, or its state is freed.
