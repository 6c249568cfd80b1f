# The deletion of an attached snapshot fails its mount

**Found by** an independent test of the clients, by a model.

**Symptom.** `snapshot delete`, expiry and `volume delete --with-snapshots` succeed under a gateway of that snapshot. It exits at its next
reconnect, with the writes of `--ephemeral`, and after GC its uncached reads fail. No read was wrong. If the name had been reused, `reload` ended it too.

**Cause.** Nothing records a snapshot's clients. The probe of a reload resolved the name, but did not compare the identifiers.

**Fix.** Only of the reload, which is now refused while the old program serves on: `reload_is_refused_after_the_reuse_of_a_snapshot_name`.

**Still open:** `attached_snapshot_survives_an_unforced_deletion`. These options were rejected on paper, and none was built:

| Option | Defect |
|---|---|
| Let a gateway reopen a retired snapshot | The next collection still drops it. |
| Ask all servers before each deletion, as for temporary snapshots | It misses a gateway between two links, and costs a call to each server for each daily expiry. |
| A pin that the gateway renews | It would work, but needs a new record with an expiry, and `--force` for `snapshot delete`. Read access could then hold space without limit. |
