# A failed read made a repeated request lose its result

**Found by** seed 1951 at `c2100a5a`. A snapshot was created, but its call returned `internal`: "its result was discarded".

**Cause.** An attempt read the manifest before a concurrent attempt's commit, and the archive after it. It then reads the name record and
the manifest again. An error of the store in those reads counted as the loss of the record.

**Fix.** Only damage does. Another error is returned, and a retry gets the result.

**Test.** `overtaken_attempt_is_retryable_if_its_second_read_fails`. **Cost.** None.
