# SIGTERM of the last working server released no volume

**Found by** an independent test of the core, by a model.

**Symptom.** Beside a paused peer, a server with 120 volumes exited after 25 s, and lost 15 to 23 acknowledged writes.

**Cause.** It sampled targets once for each 16 volumes in each of five rounds, and every sample waited 750 ms for that peer.

**Fix.** A sample without a target ends its round. The timeout also [no longer ends the releases](shutdown-ended-as-crash.md).

**Test.** `silent_member_does_not_delay_the_releases`.

**Cost.** None.
