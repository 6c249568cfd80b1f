# Exits and reloads that harmed a running gateway

## How it showed
An independent test of the gateway, by a model. A replaced gateway deleted its successor's socket. A reload ended a gateway whose socket file had been
deleted, and could swallow a SIGTERM. `host free` reported success but kept the writes of a gateway that had exited at a second signal.

## Cause
The socket was removed by its path, and canonicalized after a reload. A signal handler could run between the last poll and the `exec`. `host` found a
state only through the status, which an exiting gateway removes.

## Fix
A gateway shuts its listener down, and removes the file only if that refuses connections. A reload needs neither the file nor its directory.
SIGTERM and SIGINT stay blocked in all threads and are read from a `signalfd`, so an unread one survives `exec`. `host` lists the states themselves.

## Tests
`attach/resume/interruptions.rs`, and `state_of_a_gateway_that_has_timed_out_is_listed_and_can_be_freed`. A first test sent SIGTERM at random moments of
100 reloads, and passed without the fix. The test checks the threads' signal masks instead.

## Cost
None.
