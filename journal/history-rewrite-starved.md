# Frequent checkpoints starved the compaction beneath snapshots

**Found by** an independent test, by a model.

**How it showed.** With `checkpoint-per-flush` and a client that kept committing, each `gc` succeeded, uploaded 32 MiB and left 64 MiB stored for 16 MiB of data.

**Cause.** The new roots of the snapshots and of the head are one commit, which fails if the head has changed since its rebuild. After ten such failures the rewrite was abandoned.

**Fix.** From the fourth attempt on, the head's last changes are rebuilt under the manifest's lock. Committing only the snapshots was not built: the head would then get
its own copy of every shared block.

**Test.** `history_rewrite_ends_although_the_head_keeps_changing`.

**Cost.** Such an attempt delays the volume's checkpoints by one rebuild, and by at most a second.
