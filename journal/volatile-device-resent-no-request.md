# A device without a resume did not resend its requests for a day

**Found by** reading, by a model, as a cost of [replacing a socket](socket-closed-by-the-driver.md).

**How it showed.** With `--ephemeral` or `--no-resume`, the driver closed its socket and got a new one, but the requests in flight waited for the stall timeout plus 60 s.

**Cause.** The driver resends a request only when its timer expires. With a request timeout, an expiry also closes a healthy socket, so that timeout had to exceed every stall. Its only purpose is to fail the requests of a killed gateway.

| Option | Verdict |
|---|---|
| Answer the old requests on the new socket | Not built. The driver may not have read the last replies on the old one, and a second reply closes the socket again. |
| A short request timeout | Not built. Each outage would close the socket and duplicate the requests, and a pause of the gateway would fail the device. |
| No request timeout, and a second process that disconnects the device at the gateway's death | Not built. A container's end kills both. |
| No request timeout | A sandbox with `--stall-timeout 30s` would then hang at a kill until an operator frees its device. |
| **No request timeout if the stall timeout exceeds 10 minutes** | Chosen. Nobody waits for such a timeout in either case. |

**Cost.** With the default stall timeout, the requests in flight at a kill wait for `host free --force`, as those of a resumable gateway do, and no longer fail after 24 hours. The kernel logs slow requests of such a device too.

**Tests.** `request_is_resent_after_the_driver_closes_the_socket_with_no_resume` failed before. `request_is_resent_with_no_resume_and_a_short_stall_timeout` is expected to fail.
