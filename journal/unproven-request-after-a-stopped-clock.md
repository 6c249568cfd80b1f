# A request of unproven age hid a failover

**Found by** a [review](fixes-left-to-try.md) of the [known limits](delayed-snapshot-requests.md), by a model.

**Symptom.** An HTTP snapshot, fork or restore with neither `expected_token` nor `Write-Loss` succeeded without an acknowledged write, if it was held for
over 60 s by a pause that stopped its recipient's clock, or by a proxy.

**Cause.** Its age was taken to be 60 s of that clock.

**Fix, for the pause.** If the volume has had a loss, the guard reads the server's log state, whose date reveals a stop. It adds the stops to the request's age.
`request_of_unproven_age_is_refused_after_a_pause_that_stops_the_clock_of_its_recipient` failed before. The cost is one GET for such a request.

## The attempt for the proxy

The commit "Refuse every request of unproven age after a possible loss" is the prototype, and the next one reverts it. The first `NAME+TOKEN` connection
recorded its token in the manifest. The loss of a recorded token marked the volume, which then refused every unproven request. The mark can never be cleared, since an
older request may still arrive. `request_of_unproven_age_is_refused_after_a_long_delay_in_a_proxy` passed. Plain calls, ten minutes after a crash that lost nothing, in virtual time:

| Client at the crash | Snapshot, fork and restore |
|---|---|
| None, after one of `NAME` | Accepted |
| `NAME` | Accepted |
| `NAME+TOKEN`, with all writes flushed | All refused |

So one failover ends a script's documented calls, and those of the earlier CLIs, for the life of the volume. Three tests of such calls failed. The test of the proxy stays an expected failure.
