# The owner's SIGTERM closed a forwarded connection during a slow payload

**Found by** an independent test of the core, by a model.

**Symptom.** A client that sent 16 MiB at 4 MiB/s to a running forwarder lost its connection. No acknowledged write was lost.

**Cause.** A forwarder sends no heartbeat while it reads a payload, so it missed the release. The owner exited after 2 s, and a closed link was final.

**Fix.** If the link has closed by the end of a payload, the forwarder opens the volume again with the connection's token. It still closes
the connection if an earlier request has no reply. A longer wait of the owner would have let one slow client delay its exit by 42 s.

**Test.** `forwarded_payload_outlasts_the_owner`.

**Cost.** After a crash at such a moment, the connection closes only when the takeover has changed the token.
