# `--revoked-credentials "laptop, ci"` did not revoke `ci`

## How it showed
In an independent test of the operator's tools, by a model, the server started, `settings show` appeared to list `ci`, and `ci` kept its access.

## Cause
The option was split at the comma, and `" ci"` was stored. Only `settings set` validated names.

## Fix
The names of the option and of the configuration file are trimmed and validated.

## Tests
`revoked_names_are_trimmed` and `errors_name_the_key_and_the_value`.

## Cost
A server with an invalid name in that list no longer starts.
