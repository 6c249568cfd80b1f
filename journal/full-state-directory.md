# A gateway acknowledged writes that it could not resume

## How it showed
The manual had it as a caveat. An independent test of the gateway, by a model, filled the state's filesystem and killed the gateway:
it could not resume, and lost an acknowledged write if the owner was killed too.

## Cause
A write without a record was acknowledged when the owner had applied it, like any other.

## Fix
Such a write is flushed at once. Until it is durable, neither it nor a later write is acknowledged, and a new header field names it.
A resume keeps the records before it. The owner may have applied the others, so their numbers go to empty writes, which are made durable
before the first read.

## Tests
`write_that_the_state_cannot_hold_is_acknowledged_only_when_it_is_durable` on real processes, and a property test that kills the ring at
each store. The simulator's gateways now run out of memory too, with the mutations `unrecorded-write-completes-early` and
`resume-reuses-unrecorded-write-numbers`.

## Cost
While the filesystem is full, a write takes as long as a flush. The state's version is unchanged: earlier releases ignore the field, and
a state without it is refused as before.
