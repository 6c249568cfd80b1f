# Connections that were reset before `accept` blocked the NBD port

## How it showed
In an independent test of the environment, by a model, health checks closed with a reset ten times a second, and no failover ended.

## Cause
`getpeername` fails for such a connection. The listener took every error for the file descriptor limit, and slept for 250 ms.

## Fix
The TCP listener skips a connection that is no longer connected.

## Tests
`connection_that_was_reset_in_the_queue_does_not_fail_accept`.

## Cost
None.
