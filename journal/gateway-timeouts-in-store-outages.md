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

## A regression: the slow store
An independent review of this fix, by a model, made the store too slow for a lease (800 ms). Every server then cancelled a snapshot's
reads and refused to serve it, although its GETs succeeded, and the gateway failed. The lease was the wrong test. A server without one
now reads the manifest, and ends the link only if that fails or takes 10 s, or once a query has waited for 120 s. If it can read the
manifest it also offers itself, after 2 s, so that a server with a lease answers first. Leaving a server without the store takes up to 10 s longer.
`snapshot_is_readable_while_the_store_is_too_slow_for_a_lease` fails without this. Writing it showed an older bug: a gateway changed
servers without end if each needed more than 500 ms to open a snapshot. It now waits up to 10 s for that call
(`snapshot_can_be_attached_while_the_store_is_too_slow_for_a_lease`). At a latency of 3 s an attach still times out, which
`snapshot_can_be_attached_at_a_store_latency_of_three_seconds` shows.
