# A signal to a writing process ended an attachment

## How it showed
An independent test of the clients, by a model, on Linux 6.12. Processes that wrote to ext4 handled a timer signal. The driver logged
`Unexpected reply` and closed its socket. The gateway detached as if cleanly and exited with 0, under a mounted filesystem.

## Cause
The gateway took any end of its socket for `nbd-client -d`. The driver appears to mishandle a send that a signal interrupts; that was
inferred from the symptoms, and not checked in its source.

## Fix
Only DISC, or a device that is no longer configured, ends the attachment. After any other end the gateway gives the driver a new socket,
as a resume does, also during the write-back of a detach. A send buffer that holds all of a device's requests should prevent the interruption, but
was not tried: it would take up to 160 MiB of kernel memory, during writeback.

## Tests
`socket_that_the_driver_closes_is_replaced` provokes the close with an invalid reply, and fails without the fix.

## Cost
Each close stalls the requests in flight until the driver's timer resends them. With `--no-resume` or `--ephemeral` that timer is the stall
timeout plus 60 s. After the kill of such a gateway, new requests now wait 5 s before they fail.
