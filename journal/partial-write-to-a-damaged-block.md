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
Each failed write costs a new link.

## A regression: a kill during the write
An independent review of this fix, by a model, killed the gateway while such a write was in flight. A resume counted every recovered
write as acknowledged, and a failed gateway now keeps its state, so every `attach --force` stalled. The ring's header now holds the
last write that an owner has reported as applied, and a later one can fail after a resume too. An earlier release does not update that
word, so a second one, a copy of the last write's number, shows whether it is current; otherwise every write is kept. Both words were
unused, and they cost up to two stores for each write. `resume_fails_an_unacknowledged_write_to_a_damaged_block` fails without this, and
`resume_keeps_an_acknowledged_write_to_a_damaged_block` guards the other case.

## A kill of both the gateway and the owner
If both died while the empty write was applied but not durable, the resume kept the original record, and stalled. A record cannot be
replaced atomically, but one byte can: the gateway now marks the record before it sends the empty write, and recovery returns an empty
write for it. An earlier release reports such a record as damaged, which matters only for a downgrade within that store round trip.
`failed_write_is_not_replayed_after_a_kill_of_the_gateway_and_the_owner` fails without the mark.
