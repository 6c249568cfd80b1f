# A stalled reload ignored a second signal

## How it showed
A lead of an independent test of the gateway, by a model. While the reload of a device waited for a request, two SIGTERMs did not end the process.

## Cause
After the first signal, the gateway restarted the device's connection, which waits for the same request, and read no signal meanwhile.

## Fix
That restart is now the first step of the detach, which a second signal ends.

## Test
`second_signal_ends_a_stalled_reload` fails without the fix.
