# One shard's outage stopped the checkpoints on all shards

**Found by** an independent test, by a model.

**Symptom.** With one of two shards down, 4 of 5 snapshots on the other had no result after 30 s, and a writer there stalled after 284 MiB.

**Cause.** A segment PUT is retried for ever, and kept its share of the one budget for segments.

**Fix.** [A stalled checkpoint is cancelled](checkpoint-scheduling.md) once others wait, and probes its shard without memory. One shard's volumes also get only 8 of the 12 periodic slots. The snapshots now take 0.6 s, and the writer completes its 2 GiB.

**Tests.** `outage_of_one_shard_stops_no_checkpoint_on_another` and `failing_reads_of_many_checkpoints_stop_no_other_checkpoint`.

**Cost.** After the outage, each affected checkpoint takes one more round trip, and repeats its work.
