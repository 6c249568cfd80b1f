# `check` takes minutes after a failover of replicated volumes

**Found by** an independent test, by a model. It is open, has no test yet, and `a43bc3ed` has it too.

**How it showed.** After the kill of a server with busy `replicated` volumes, `check` of four tiny volumes took over 120 s in three runs. With `--quick` it took 1 s.

**Cause**, from reading. `check_entry` awaits one ranged GET for each batch in turn, and the entries of a replicated tail have thousands. Early commits add batches.

**Left to try.** Read each entry once.
