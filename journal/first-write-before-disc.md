# An incoming gateway dropped a first write that DISC followed

**Found by** an independent test, by a model. It was a regression of [the rule for abandoned first writes](abandoned-write-of-an-incoming-gateway.md).

**How it showed.** A client sent a write, `DISC` and a half-close, as libnbd's `shutdown` does. The write got no reply, and had no effect.

**Cause.** A write needed a connection that was open after the handover.

| Option | Verdict |
|---|---|
| Treat a half-close as an open connection | Behind a proxy, a client that has exited looks the same. |
| Treat the write as a kernel device's | Its client can exit at once, so the owner's tolerance of 1 s would replace a later write. |
| A stricter condition in the call | A copy of the ordinary call may already be in flight, and a server of format version 4 ignores conditions. |
| **Check the order after the handover** | Chosen. |

**Fix.** Such a write requests the handover for 5 s. The answer states for how long this owner has had no write of the source, and its own delay only makes that write seem later. The gateway applies the write if that
period includes its earliest possible arrival, which it bounds by sampling the socket every 20 ms. So a pause of the gateway hides nothing.

**Cost.** That timer, for each connection before the handover. The write is still dropped if the source has written up to 20 ms before it, if the owner has changed meanwhile, or on a server of format version 4.

**Tests.** `first_write_before_disc_and_a_half_close_is_answered`, `first_write_before_disc_does_not_replace_a_later_write_of_the_source` and `write_before_disc_starts_no_handover_after_a_long_partition`.
