# `check` took minutes after a failover of replicated volumes

**Found by** an independent test, by a model. `a43bc3ed` has it too.

**How it showed.** After the kill of a server with busy `replicated` volumes, `check` of four tiny volumes took over 120 s in three runs. With `--quick` it took 1 s.

**Cause.** `check_entry` awaited one ranged GET for each batch in turn, and the entries of a replicated tail have thousands. Early commits add batches.
If such an entry was deleted or damaged, each batch also read its volume's manifest.

**Fix.** A read of an entry covers at least 1 MiB, which serves the following batches. Reading each entry whole would hold 32 entries of up to 40 MiB in memory.
Only the last failed batch of each volume and object is looked up in its manifest, and reported.

The first case, with over 69,000 blocks that only the replicas had, now takes 1.7 s. The earlier build was stopped after 15 s.

**Test.** `entry_with_many_batches_is_checked_in_few_round_trips`.
