# A short outage restarted the wait for an unreachable old server

**Found by** an independent test, by a model.

**How it showed.** The store failed for 3 s after 10 of the 15 minutes, and the new format version was not active after 17.

**Cause.** The wait counted from the start of the current lease.

**Fix.** A server adds up its time with a lease. After each gap it still waits 30 s, in which an old server that the outage has fenced can rejoin.

**Cost.** None.

**Test.** `short_store_outage_does_not_restart_the_wait_for_an_unreachable_old_server`.
