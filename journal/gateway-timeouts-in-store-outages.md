# Two gateways timed out that had no reason to

## How it showed
An independent test of the gateway, by a model. The gateway of a snapshot stayed on a server that was cut off from the store, beside
two healthy ones, until it failed. And a gateway whose writes had all been acknowledged failed in a store outage.

## Cause
A snapshot's heartbeats need no lease, so its link never looked silent, and any server named itself when asked where a snapshot is served.
The flush that a gateway sends after each eighth of its buffer counted as a waiting request.

## Fix
A server without its lease ends a snapshot's link once a query has waited for 1 s, and does not offer itself for a snapshot. Withholding
the heartbeats instead would also have stopped cached reads in every store outage.

Only a client's request starts the stall timeout. That includes a write that waits for the full buffer, which the gateway's own flush
had been standing in for.

## Tests
`gateway_of_a_snapshot_leaves_a_server_without_the_store` and `only_a_client_that_waits_starts_the_stall_timeout` fail without the fix.

## Cost
In an outage of the whole store, a snapshot's cached reads stall too once one of its reads has missed the cache.
