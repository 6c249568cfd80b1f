# A stalled gateway held its write buffer twice

## How it showed
An independent test of the gateway, by a model, paused the server under a bulk writer.

## Cause
A payload stayed on the heap, beside its record in the ring, until an owner had applied it.

## Fix
Once such payloads reach an eighth of the write buffer, further ones are dropped at once, and are sent from the ring.

## Test
`stalled_gateway_stays_within_its_write_buffer`.

## Cost
One more copy of each write that arrives behind 24 MiB of unapplied ones, at the default size. Its effect on throughput was not measured.
