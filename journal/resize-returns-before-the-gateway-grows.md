# `volume resize` returns before the gateway has the size

This bug is open.

## How it showed
An independent test of the clients, by a model. `volume resize && resize2fs` did nothing in 2 of 30 runs, and a new client of a gateway's socket got the
previous size in 29 of 30.

## Cause
The size travels only in `Progress`, which an idle link sends every 200 ms, and the resize does not wait for the gateway.

## A proposed fix, untested
The gateway appends the size that its device or clients see to its `Heartbeat`, whose trailing bytes earlier servers ignore. The owner answers a resize
once it has that size, or after a timeout for an absent gateway.

## Test
`resize_returns_after_the_gateway_has_the_size` is expected to fail.
