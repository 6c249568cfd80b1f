# A gateway that was killed right after the connect lost its device

## How it showed
A lead of an independent test of the gateway, by a model. The same `attach` command then found its device busy or, without `--device`, left it connected
and took a second one.

## Cause
The state named the device only after the driver had connected it.

## Fix
The gateway saves the backend identifier before the connect, and a resume looks for the device that has it.

## Test
`gateway_that_is_killed_right_after_the_connect_resumes_its_device` fails without the fix.

## Cost
One more write of the state's record for each new device.
