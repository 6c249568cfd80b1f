# Reads that saturated the store fenced healthy servers

**Found by** the read-back of the [fleet of 150 machines](fleet.md).

**Symptom.** At 560,000 GETs a second, up to three servers lost their leases. Four real servers under read load did not repeat
that, with the emulator's rate or bandwidth limit on one of one or two shards: renewals took up to 2 s, but the monitors' reads were slow too,
which already gave a grace period. It repeats in virtual time if only one server's requests are throttled or queued.

**Cause.** A renewal waited in the store's queue for longer than the lease. A monitor whose own renewals succeeded gave a server
that still answered only one more renewal interval.

**Fix.** That of the [outage of one shard](shard-outage-fenced-healthy-server.md): a server that the store still serves or throttles gets the grace
period. It is still replaced if it has [no lease throughout that period](late-renewals-prevented-takeover.md).

**Test.** `renewals_that_a_saturated_store_delays_cause_no_takeover`.

**Cost.** As there.

**Limits.** A server whose lease has expired and that misses a ping of 250 ms cannot be told from a paused one, and is replaced,
unless it has [reported congestion](congested-server-missed-ping.md). The fleet
was not run again, and the `early eof` that one taker logged there remains unexplained.
