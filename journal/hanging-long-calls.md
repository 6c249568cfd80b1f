# Long calls and transfers hung, and a forwarded `DISC` timed out

**Found by** independent tests of the interfaces, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `check`, `gc`, `run-schedules` and `drain` ignored `--api-timeout` in a store outage. | The outage check ended with the response's header, and progress lines continued. | The job ends with `unavailable`. | `long_calls_time_out_in_an_outage` |
| A long call outlasted its revoked credential. | The token was verified once. | The job ends with `unauthenticated`. | `revocation_ends_a_long_call` |
| An import or export hung on a paused server. | Nothing limited an NBD request. | The command fails once the server has greeted no new connection for 20 s, so a store outage is still only a stall. | `import_does_not_hang_on_a_paused_server` |
| A forwarded connection closed 60 s after `DISC`, with requests unanswered. | The heartbeats stopped at `DISC`. | They continue. | `forwarded_disconnect_answers_requests_that_take_minutes` |

**Cost.** An outage of any shard for over 2 s makes a long call start again. A transfer opens one connection every 2 s.
