# Equal stalls of all servers replaced peers

**Found by** an independent review of changed tests, by a model. `stalls_of_all_servers_cause_few_set_changes` allowed 24 replacements, which was all that the backoff permitted,
while the manual said that equal noise replaces no peer. `peer_with_a_slow_disk_is_replaced` had a disk of up to 60 ms instead of 15.

**How it showed.** Six owners whose servers all stalled for 300 ms, for 30% of the time, replaced 18 peers in 60 s.

**Causes.**

- The window of 2 s holds about two such stalls of each peer, so by chance it often has two of one peer and none of the other.
- After an idle period, the first sample came a whole interval after the record, and only the second could find a lag. So a sole client's commits hid each lag below 10 ms.

**Fix.** An outlier must also be one over 10 s, without its two longest stalls: 2 replacements remained. The owner's own pauses now count as lags of both peers, which removed those.
The first sample has a random delay. Starting the samples at the first peer's response instead did not find the slow disk, since the heartbeat of the preceding write started them.

**Tests.** Those two, with no replacement in any pattern and a disk of 15 ms.

**Cost.** A peer with long stalls is replaced in its third one instead of its second. An owner that stalls tolerates a peer with up to three times its own stalls.
