# The CLI did not name the peers that a volume waited for

**Found by** an independent test, by a model.

**How it showed.** After 75 s a command reported that the server had not responded.

**Cause.** The server answered after 60 s, and the CLI's last attempt lasts 40 s.

**Fix.** A request whose last obstacle is an unfenced peer set ends after 30 s. A shorter timeout for all causes would fail requests that outlast an outage today. Another server reports the cause only as text, so the router compares that.

**Cost.** An HTTP client without retries gets `unavailable` if the peers return between 30 and 60 s.

**Test.** `error_names_the_awaited_peers_within_the_last_attempt_of_the_cli`.
