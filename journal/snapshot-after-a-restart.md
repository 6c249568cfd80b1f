# A snapshot was refused after the restart of a killed owner

**Found by** an independent test of the [proof of age](delayed-snapshot-requests.md), by a model.

**How it showed.** For about 1.3 s after the restart, a new snapshot command failed with `failed_precondition`.

**Cause.** The client read the loss while it was pending. If the takeover ended before its request, the recorded loss had another identifier.
That loss's age also began at the takeover, although the earlier process had ended before this one started.

**Fix.** A loss records the token that it has ended, which identifies it while it is pending. A server that replaces its own earlier
incarnation counts the age from its start.

**Tests.** `request_with_a_reading_succeeds_at_any_time_after_a_restart_of_the_owner`, `reading_from_before_a_takeover_does_not_cover_the_next_loss`.

**Cost.** An optional field of the manifest, which earlier releases ignore.
