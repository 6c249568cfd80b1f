# Concurrent attempts of a refused request got different errors

**Found by** an independent test of repeated requests, by a model.

**How it showed.** Of six concurrent deletions of a deleted volume with one key, some got `not_found` and others `failed_precondition`.

**Cause.** An attempt read the manifest before another stored the refusal, and the archive after it. It took the refusal for one that the manifest had dropped.

**Fix.** If the current manifest has the refusal, the attempt is `unavailable`, as it already was for a success. Its retry gets the first error.

**Test.** `concurrent_attempts_of_a_refused_request_get_the_same_error`.

**Cost.** None.
