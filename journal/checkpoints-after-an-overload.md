# Checkpoints stayed collapsed after an overload

**Found by** an independent test, by a model.

**Symptom.** After a minute with 360 busy volumes on two cores, the released server sent 4,000 GETs a second at the advised load, and needed 50 s or more to stop.
[Higher thread priorities](overload.md) ended that, but at twice its capacity the server still completed only 63% of it.

**Cause.** The cache dropped up to 45 MiB of segments a second, so reads of recent writes needed GETs. Nothing slowed the writers before the log outran its cache.

**Fix.** [One design for all checkpoints](checkpoint-scheduling.md), which has the curve: those cache writes get normal priority when they fall behind, and the backlog of checkpoints limits each volume's rate.

**Tests.** `busy_volumes_are_slowed_before_the_log_outruns_the_checkpoints`. The priority of the cache writes has no test.

**Cost.** Where segment PUTs are slow, the busiest volumes now wait up to 2 s for a commit, instead of running ahead to their limit of dirty blocks.
