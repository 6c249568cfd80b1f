# A short outage restarted a long `check` or `gc`

**Found by** an independent test of the [end of long calls in an outage](hanging-long-calls.md), by a model.

**How it showed.** An outage of 2 s ended the call, and the CLI's retry began with the first volume. With regular outages it never finished.

**Cause.** The server did not know for how long the client would retry.

**Fix.** The CLI sends its `--api-timeout` in a header. The job continues through an outage that is shorter than both that timeout and the job's time
before the outage. So a call that starts in an outage still fails after 4 s, as does one without the header.

Keeping a failed job for its retry was rejected by reasoning: the retry can reach another server, and a closed connection would no longer cancel the job.

**Test.** `long_check_continues_after_a_shorter_outage`.

**Cost.** A command that has run for long can take twice its `--api-timeout` to fail in an outage.
