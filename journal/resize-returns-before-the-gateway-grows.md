# `volume resize` returned before the gateway had the size

## How it showed
An independent test of the clients, by a model. `volume resize && resize2fs` did nothing in 2 of 30 runs, and a new client of a gateway's socket got the
previous size in 29 of 30.

## Cause
The size travels only in `Progress`, which an idle link sends every 200 ms, and the resize does not wait for the gateway.

## Fix
The gateway appends the size that its device or clients see to its `Heartbeat`, whose trailing bytes earlier servers ignore. The owner answers a resize
once it has that size, or after a timeout for an absent gateway.

## Test
`resize_returns_after_the_gateway_has_the_size` and `resize_returns_after_the_device_has_grown` fail without the fix.
A first version passed both, but took 4 s each time: the report woke no waiter. `resize_waits_for_its_gateway_unless_that_is_cut_off` bounds the time.

## Cost
The resize of an attached volume takes up to 200 ms longer. It takes 4 s longer if the gateway is stalled, absent or of an earlier release, and the device
may then still have the previous size. Failing the call instead would make a volume with a dead gateway impossible to resize.
