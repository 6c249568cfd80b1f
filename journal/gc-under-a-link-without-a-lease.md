# GC dropped a snapshot whose link had no lease yet

Superseded by [A durable hold keeps an attached snapshot](snapshot-holds.md).

**Found by** an independent test of [snapshot leases](deletion-of-an-attached-snapshot.md), by a model.

**Symptom.** The store refused a link's first lease with status 503 until after `snapshot delete` and `gc`. Uncached reads of the mount then failed.

**Cause.** A link opens without its lease after 2 s, but GC asked the servers for open links only if it had listed an expired lease.

**Fix.** From format version 3, GC asks before each drop, except for hidden and temporary snapshots and after `volume delete --force`.

**Cost.** One call to each server for each dropped snapshot, of which a server has at most 256, or one snapshot's, in progress.
A silent server delays each group of up to 16 drops by the peer timeout of 750 ms. This was not measured in a large cluster.

**Test.** `open_link_keeps_a_deleted_snapshot_before_its_first_lease`.

**Still open.** Until a lease is stored, only the link's server knows of the gateway. If the link closes, or that server does not answer GC,
the deletion fails the mount: `deleted_snapshot_outlasts_a_restart_before_its_first_lease`. A link that waited for its lease would make reads depend on PUTs.
