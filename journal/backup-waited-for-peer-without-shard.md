# A backup waited for a server that could not reach a shard

**Found by** an independent test, by a model. One of three servers lost its path to one of two shards. `backup create` and `check` on a healthy server did not end, and a schedule of one minute made no backup in seven.

**Cause.** That server keeps its lease and answers pings, so the coordinator waited for its share, whose requests are retried throughout an outage.

**Fix.** During a distributed job, the coordinator asks each peer for its state every 2 s, and takes the share of one that drains. A draining server claims no scheduled backup, and gives one up after an outage of 60 s.

The first idea was that a peer fails its batch after a short outage. But it cannot tell its own path from an outage for all, after which the coordinator would have repeated every running task alone.
A server drains only once another has reached the shard.

**Test.** `jobs_complete_while_a_peer_cannot_reach_a_shard`.
