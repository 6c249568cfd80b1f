# One crash stalled all writes of the successor

**Found by** an independent test, by a model.

**Symptom.** A server with `--memory-limit 512MiB` took over 150 busy volumes. After 156 s it completed 680 of 3,200 commits a second, and no checkpoint. Its RSS was 485 MiB, and rising.

**Cause.** Each checkpoint sent a GET for each write in the failed server's log. They outlasted their slots and ran all at once, and their buffers caused memory pressure. That cut their GETs to a quarter, although only they could free the memory.

**Fix.** [One design for all checkpoints](checkpoint-scheduling.md): a few run at a time, they share the GETs of an entry, and memory pressure spares them. In the same script, all commits continue, the GETs are normal 30 s after the takeover, and the RSS peaks at 324 MiB.

**Tests.** `memory_pressure_slows_no_checkpoint` and `checkpoints_fetch_an_uncached_log_entry_once_for_all_volumes`.

**Cost.** A successor of many volumes downloads the whole untrimmed log, through its segment ring. Under pressure, checkpoints keep up to 86 MiB of budgets at the smallest limit.
