# SIGTERM ended as a crash

**Found by** independent tests of the core, the replicated class and recovery, by models.

**Symptom.** SIGTERM changed tokens and lost acknowledged, unflushed writes: with 2,000 volumes (576 tokens), with 40 volumes
and `--background-bandwidth` (29), after a store outage of 85 s, and with a volume that cannot checkpoint.

**Cause.** The server moved 16 volumes at a time, and after 25 s fenced itself while the rest still acknowledged writes. The
bandwidth limit and the pacing of an outage's backlog continued meanwhile. A volume with a spill cannot be released at all.

**Fix.**

- The timeout, now 15 s, ends only the moves, of which those with clients go first. All remaining volumes then stop serving and flush.
  They are released 128 at a time, without the bandwidth limit. The backlog is not paced from the signal on.
- The releases have no timeout. An exit could only lose data, and a supervisor or a second signal can still end the process.
- If a release fails, the volume commits a spill with `is_epoch_complete`. Its takeover then keeps the token, and connections follow.
- A drain has at most 48 moves pending. It used to start 16 more every 4 s while earlier ones hung.

**Tests.** `shutdown` in the cluster tests.

**Cost.** A server that cannot reach the store does not exit on SIGTERM while it owns volumes. The volumes that were not moved stall
until their release, and start with a cold cache. The manifest gains a flag; a server that ignores it changes the token, but loses no write.
