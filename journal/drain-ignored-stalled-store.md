# A drain paused too many volumes, or failed, while the store stalled

**Found by** the [fleet](fleet.md), and a review by a model.

**Symptom.** With hanging manifest writes, a drain paused 48 volumes. Just after an outage, it failed with "no server can take volumes".

**Cause.** Three batches could be pending on one shard. A target that had yet to regain its lease counted as absent.

**Fix.** At most 16 moves are pending for each shard. A drain without a target waits while a member answers without a lease, for 10 s under its own lease.

**Tests.** `drain_starts_no_further_moves_while_a_batch_hangs`, `drain_waits_for_a_target_to_regain_its_lease`.

**Cost.** Sixteen hanging moves delay the rest of their shard. A shutdown still releases those after its timeout.
