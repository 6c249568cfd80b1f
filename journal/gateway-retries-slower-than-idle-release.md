# A gateway never learned that its attachment had ended

## How it showed
The simulator found it (seed 4303 at commit `d31b6ba`): without any fault, two gateways got "the server does not own the volume"
for 300 s, while the only server acquired and released each of their volumes more than 300 times. No data was affected.

## Cause
The server's connection limit had raised the gateways' retry delay to its maximum of 0.5 to 1 s, and their attachments ended
meanwhile. Only the owner's answer to `Open` reports that. Each `Locate` made the server acquire the volume, and the gateway then
waited for its retry delay. The volume had no attachment, so the server released it after the `idle_release_timeout` of 0.2 s,
before every `Open`. The command line accepts no timeout below 1 s, and the default is 2 minutes.

## Fix
The refusal `NotOwner` resets the gateway's backoff, as a change of the owner does.

## Tests
`gateway_with_long_retry_delays_detects_the_end_of_its_attachment`, of the simulator's fault cases.

## Cost
A gateway retries after 25 to 50 ms, without a growing delay, while a server both names itself as the owner and answers `NotOwner`.
