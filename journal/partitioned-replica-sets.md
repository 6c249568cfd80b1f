# Volumes waited for a replica set that was running

**Found by** `replicated_volumes_recover_when_their_whole_sets_return`, once it failed whole sets again. A partition of five
neighbours stalled commits for 5.4, 5.6 and 7.1 s in three seeds, against a limit of 5.

**Cause.** An evicted server closed only its own log. Its replicated log was left to other servers, which could not reach
some or all of its replicas and waited for their timeouts.

**Fix.** A fenced server also closes its replicated log, by the procedure of any taker, so no rule of the takeover changes.
It always reaches one replica, its own. The three seeds then stalled for 3.8, 3.9 and 3.8 s.

**Cost.** One more competing taker for each fenced server that has a replicated log.

**Test.** The one above.
