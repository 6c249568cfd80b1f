# The attach unit did not retry after a boot in a store outage

## How it showed
A test of the package, by a model: the unit failed, and stayed so after the store had returned.

## Cause
Its loop repeated `attach` only after a signal, and a timeout had the exit code of every other error.

## Fix
A new attach that finds the cluster unavailable exits with 75, which the loop repeats. Repeating every error was rejected: the unit
would wait for a volume that does not exist, or take one as soon as another host detaches it.

An independent review, by a model, found that the loop started ten processes a second while no server ran. It now sleeps for 2 s after that code, which
`attach_unit_delays_its_retries_while_no_server_runs` tests.

## Test
`attach_unit_retries_until_the_store_returns` runs the unit's command, without systemd.

## Cost
The new exit code. A boot waits up to 15 minutes for a mount without `nofail`. After that, the unit still fails.
