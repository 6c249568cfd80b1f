# An outage of one shard fenced healthy servers

**Found by** an independent test of the core, by a model.

**Symptom.** One of two shards refused PUTs for 3 s. A running server was fenced, and lost 60 acknowledged, unflushed writes.

**Cause.** A monitor inferred the store's health from its own lease, which was on the other shard. It then retried its sealing CAS
through the outage, and could win the race against the renewal at its end. After any outage of one shard that outlasted the grace
period, it did the same.

**Fix.** A monitor asks a server that answers pings whether the store has served it any request within the last second. Only one that
says no is replaced at once. Any other gets the grace period of 10 s. After it, the monitor sends conditional writes without an effect to
that server's shard, and revokes the log only when they have been answered promptly for two lease durations.

A timeout on the sealing CAS was rejected: each new attempt would again race with the end of the outage.

**Tests.** `outages_of_one_shard_cause_no_takeover`, and `server_that_can_only_read_the_store_is_replaced` for the other direction.

**Cost.** A server that can read the store but not write it is replaced after about 16 s instead of 2 s. So is one that is paused during its
grace period, and a server of an earlier release that has lost the store, since it does not report that.
