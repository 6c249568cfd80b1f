# The API ignored unknown query parameters and bodies

## How it showed
In an independent test of the interfaces, by a model, `POST /v1/gc?dry_run=true` deleted objects, and a drain ran with the body `{"dry_run": true}`.

## Cause
Only a handler's extractors refused unknown input, and a handler without a query or a body has none.

## Fix
One middleware compares each request with its operation in the OpenAPI document. An operation without a body still accepts the JSON
values `{}` and `null`, which the CLI sends.

## Tests
`every_operation_refuses_unknown_parameters_and_fields`.

## Cost
A client that sends a parameter or a body without a meaning now gets `invalid_argument`.
