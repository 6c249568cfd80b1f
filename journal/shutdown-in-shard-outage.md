# SIGTERM in the outage of one shard stalled the volumes of the others

**Found by** an independent review of [the fix of the shutdown](shutdown-ended-as-crash.md), by a model.

**Symptom.** With 400 volumes on two shards, healthy ones stopped serving and were not released until the outage ended.

**Cause.** The hung moves and releases of the failed shard occupied all slots.

**Fix.** Both limits apply to each shard, and a drain prefers the shards that have no slow move.

**Test.** `outage_of_one_shard_does_not_keep_the_volumes_of_the_other`.

**Cost.** Up to 128 concurrent releases for each shard.
