# A snapshot could not be attached at a store latency of 3 s

## How it showed
The test of running gateways on a slow store, by a model, also tried a new attach, which timed out.

## Cause
`Resolve` makes several store requests in sequence, and each attempt was cancelled after 10 s.

## Fix and cost
It gets 20 s. Four servers that hang after their greeting now delay an attach for that long. The attach's own limit is still 30 s.

## Test
`snapshot_can_be_attached_at_a_store_latency_of_three_seconds`.
