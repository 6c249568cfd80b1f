# A gateway never found a replacement server

## How it showed
An independent test of the gateway, by a model, killed the only server and started another that `--api` named. The mount ended
in EIO, also if the replacement had started 2 s before the kill.

## Cause
A running gateway knew only the addresses from its start, and those that an owner had reported since. Only a resume asked the API again.

## Fix
Every call that no known server has answered within 2.5 to 5 s asks the API, and tries the new addresses next. That replaces the
resume's own lookup. The results displace no reported address, since the API's name may lead to another cluster, whose servers refuse
the gateway anyway.

## Tests
`gateway_asks_the_api_for_a_server_that_it_has_not_been_told_about` fails without the fix.

## Cost
In an outage, each gateway without `--server` requests the cluster's status, after pauses that grow to between 15 and 30 s. A running
gateway of an earlier release keeps the bug until it is reloaded.
