# A short outage of the location failed a backup

**Found by** an independent test, by a model. An outage of 10 s at the start of a command, or of 80 s during it, ended it with `failed_precondition`.

**Cause.** A server that had no client of the location yet took 4 s without a response for a wrong configuration, which the CLI does not retry.

**Fix.** That is now `unavailable`. A rejection, such as status 403, still fails at once. A wrong host name or port therefore takes the `--api-timeout` to fail.

**Test.** `unreachable_location_fails_the_request`.
