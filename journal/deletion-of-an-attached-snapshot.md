# The deletion of an attached snapshot failed its mount

Superseded by [A durable hold keeps an attached snapshot](snapshot-holds.md).

**Found by** an independent test of the clients, by a model.

**Symptom.** `snapshot delete`, expiry and `volume delete --with-snapshots` succeeded under a gateway of that snapshot. It exited at its next
reconnect, with the writes of `--ephemeral`, and after GC its uncached reads failed. No read was wrong. If the name had been reused, `reload` ended it too.

**Cause.** Nothing recorded a snapshot's clients. The probe of a reload resolved the name, but did not compare the identifiers.

**Fix.** The server of each link writes a lease, an empty object with the time in its key, and renews it every 5 minutes. A deletion still succeeds
and frees the name, as it does under a fork. But GC keeps a retired snapshot with a lease, and a gateway may reopen it by its identifier.
If all leases have expired, GC first asks the servers for an open link, so a step of the wall clock or a store outage ends no connected gateway.
`volume delete --force` voids the leases. Gateways are unchanged. A reload after the deletion is refused, and the old program serves on.

| Option, not built | Defect |
|---|---|
| Only let a gateway reopen a retired snapshot | The next collection still drops it. |
| Only ask all servers, as for temporary snapshots | It misses a gateway between two links, and costs a call to each server for each daily expiry. |
| Refuse the deletion while a lease is valid | Read access could block deletions, and a deletion just after a detach would need `--force`. |

**Cost.** One PUT when a link opens, which it awaits for at most 2 s, and one every 5 minutes. The snapshot's space stays for 20 to 30 minutes after
its last link. Read access holds it for as long as its gateway runs, unless that credential is revoked.

**Tests.** `attached_snapshot_survives_an_unforced_deletion`, the module `gateway::snapshot_leases`, and `reload_is_refused_after_the_reuse_of_a_snapshot_name`.
The simulator attaches no snapshot, so the lease has no mutation.

**Still open.** A gateway without a link for over 20 minutes looks like one that has ended: `deleted_snapshot_outlasts_a_long_partition_of_its_gateway`.
A lease without an expiry would instead keep the space of every crashed host. There is also no protection before format version 3,
or [between two links until the first lease is stored](gc-under-a-link-without-a-lease.md).
