# A reload ended a gateway that had rejected a renewal

## How it showed
An independent test of the clients, by a model, copied an expired certificate over a gateway's. The gateway kept its previous one. After
`snapdisk reload` all I/O stalled, and failed at the timeout.

## Cause
The new program's dry run only loaded the files, and the old program probed the cluster with the certificate in its memory.

## Fix
With `--credentials`, the dry run makes the first call of a resume, to the servers in the gateway's state. That also covers a revoked credential
and a missing grant, and protects the reload from an earlier release.

## Tests
`reload_with_an_expired_certificate_fails_and_the_gateway_continues` fails without the fix.

## Cost
One more call for each reload. A refusal takes 20 s.
