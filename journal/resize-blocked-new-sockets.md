# A pending resize blocked the replacement of sockets

## How it showed
Independent tests of the clients, by models, on Linux 6.12. While a resize waited for slow requests, a killed gateway never exited, and a socket that the driver
had closed was never replaced. The host needed a reboot.

## Cause
The driver waits for the device's requests while it holds the lock of generic netlink. Requests on a closed socket wait for a new one, which needs that lock.

## Fix
On kernels after 6.1, the gateway sends the resize only while its socket is open, no request is stalled, and the device is idle or has just completed
as many requests as it has in flight, at a mean latency below 1 s.

## What remains
A kill or a closed socket during the remaining wait, which is long only if a request stalls in that instant. These were rejected on paper:

- A child process for the resize lets the gateway exit, but the resume still needs the lock.
- A request timeout during the resize also expires for the requests in flight, which closes the socket.
- Short timeouts of the driver only during the resize would end the deadlock, but an outage that begins in that instant would then fail a mount that now survives it.
- No interface keeps a queue frozen outside that lock, and a device that netlink has configured refuses `NBD_SET_SIZE`.

## Tests
`gateway_that_is_killed_during_a_resize_exits_on_linux_6_12`, `pending_resize_does_not_block_a_new_socket_on_linux_6_12` and
`resize_waits_for_a_request_that_has_just_stalled_on_linux_6_12` fail without the fix. `busy_device_grows_on_linux_6_12` guards ordinary use.
`kill_during_a_resize_with_an_unseen_request_ends_the_gateway_on_linux_6_12` is expected to fail.

## Cost
On those kernels, a device whose requests all take over 1 s grows only once they are faster, or it is idle. The gateway logs that wait.
