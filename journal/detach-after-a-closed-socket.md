# SIGTERM skipped the write-back of a device whose socket was closed

## How it showed
An independent test of the clients, by a model. Linux 6.12 closed the device's socket after a writer got a signal, and the gateway got SIGTERM before
it had replaced the socket. It exited with 0, and 20 of 20 unsynced files were lost.

## Cause
The detach took a closed socket as proof that someone else had disconnected the device, and skipped the write-back and the disconnect.

## Fix
Only DISC or a changed backend identifier proves that. The gateway replaces the socket during the write-back, and exits with an error if it cannot.

## Test
`sigterm_writes_back_a_device_whose_socket_the_driver_has_closed` fails without the fix.

## Cost
None.
