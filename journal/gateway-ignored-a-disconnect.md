# A gateway tried to undo `nbd-client -d`

## How it showed
A lead of an independent test of the clients, by a model. After `nbd-client -d` of a mounted device with a request in flight, the gateway sent the driver a new socket.
The test's kernel refuses a socket after a disconnect; one that accepts it would revive the device.

## Cause
The driver sends `DISC` and shuts its socket down. The pending reply then failed, which the gateway took for a socket that the driver had closed by itself.

## Fix
Before it replaces a socket, the gateway reads the rest of the old one, and looks for `DISC` in all of its input.
A disconnect while the device has no open socket, as when its gateway is dead, sends no `DISC`. The resume of that device then fails with the driver's
refusal, while it is mounted.

## Test
`disconnect_of_a_mounted_device_with_a_request_in_flight_ends_the_gateway` fails without the fix.
