# A gateway undid `nbd-client -d`

## How it showed
A lead of an independent test of the clients, by a model. After `nbd-client -d` of a mounted device with a request in flight, the gateway connected it again.

## Cause
The driver sends `DISC` and shuts its socket down. The pending reply then failed, which the gateway took for a socket that the driver had closed by itself.

## Fix
Before it replaces a socket, the gateway reads the rest of the old one, and looks for `DISC` in all of its input.
A disconnect while the device has no open socket, as when its gateway is dead, sends no `DISC`, so a resume still revives that device.

## Test
`disconnect_of_a_mounted_device_with_a_request_in_flight_ends_the_gateway` fails without the fix.
