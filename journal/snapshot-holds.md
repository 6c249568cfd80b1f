# A durable hold keeps an attached snapshot

## Problem

[Leases](deletion-of-an-attached-snapshot.md) left two expected failures. GC dropped a deleted snapshot whose gateway had reached no server for 20 minutes,
and one whose link had opened before its first lease was stored. Both failed the mount, and lost the writes of `--ephemeral`. To narrow the second case,
GC [called every server](gc-under-a-link-without-a-lease.md) for every snapshot that it dropped. No timeout can tell a dead gateway from one that is cut off.

## Design

The gateway's first `OpenSnapshot` stores an object under the volume's prefix, and then reads the manifest. GC reads the manifest, and then lists that prefix.
This is the protocol of a fork's pin, so GC sees the hold, or the attach sees the deletion. The hold replaces the lease's PUT, so an attach has no further round trip.
A detach costs a GET, a PUT and a DELETE. GC calls the servers only for an expired lease or an overdue temporary snapshot.

| Option, not built | Defect |
|---|---|
| A literal pin | GC decides from the child's manifest whether a pin is stale, so each attach would create a volume. A pin also forbids the compaction of its snapshot, which a gateway's reads tolerate. |
| A list of holds in the manifest | Each attach and detach would be a commit by the owner, and read access could make that manifest grow. |
| One identifier across resumes | A delayed release by the host's cleanup could remove the hold of the resumed gateway. Each process instead takes a new hold, and then releases those of dead processes. A reloaded older gateway gains its hold in the same way. |
| A hold for each link of an older gateway | That gateway never announces its detach, so every hold would leak. It keeps its lease, and its first link now waits for that lease. |
| Resolve the name again after the hold is stored | It costs further reads for each attach. The gateway instead tells the server whether its hold was ever confirmed, since an unconfirmed hold may be younger than GC's listing. |

A host keeps a locked file for each hold. An unlocked file of the same boot, or of the same `--host-id`, belongs to a dead gateway. Any other file may have come with a
clone of the disk, and is left alone. `gc` and `snapshot list` show what remains. Until format version 4 is active, a held link also writes leases, because older collectors ignore holds.

## Costs and limits

- An attach now fails if the store refuses PUTs for its whole timeout. A reconnection needs no PUT.
- A link waited at most 2 s for its lease, but waits fully for its hold. At a store latency of 3 s, that exceeded the attach's 30 s. The first link of a snapshot now gets at least 20 s.
  That alone did not suffice with a create-only PUT, whose retry needs a GET. The unconditional PUT takes 7 s there, as does the read of the manifest.
- The hold of a lost host keeps its snapshot's space until an operator releases it. So does a late duplicate of a hold's PUT after its release.
- Leases were per link, and so also covered the clones of a virtual machine, which share one hold. The server of a link therefore checks the hold every 5 minutes,
  and restores it. At first a collection within that time after one clone's detach failed the others. A gateway's release now replaces the hold with a lease.
  So a deleted snapshot keeps its space for up to 30 minutes after a detach, and a clone fails only if it is cut off for about that long.
- An independent test, by a model, deleted a snapshot during a reload. The new process had no confirmed hold, so its mount failed, and the old hold leaked, as it did
  after a refused resume. The resume state now names the last confirmed hold, which the server accepts instead.
- A reload needs a PUT. While the store refused PUTs for 45 s, a reload took 45 s, against 2 s with leases.

## One hold for each link

The last two items had one cause: a hold belonged to a process. A clone of that process shared it, so a clone that was cut off for 30 minutes after the other
one's detach lost a deleted snapshot. And a reloaded process needed a new one before it served.

Now a hold belongs to a link, which two copies of a gateway cannot share. A link opens under the previous link's hold, without a PUT. The gateway then stores the
new hold in the background, and releases the previous one at that link's server. The server ignores the release if the link stays open, since another copy must
be using it. Only the first link of an attachment waits for a PUT. A reconnection costs two PUTs, a GET and a DELETE more, none of which delays a read.

| Option, not built | Defect |
|---|---|
| The gateway draws the new identifier | Copies of one memory image draw the same number. The server draws it. |
| The server restores a hold when its link times out | Each ordinary reconnection after a path failure would leak a hold. |
| Check each hold every few seconds | 6,000 links would send hundreds of GETs a second, and a window would remain. |
| Never release a replaced hold | Each restart of a server would leave a hold for each of its gateways. |

No rule can protect a copy that has not reached a server since another copy replaced their common hold, because that history equals an ordinary reconnection.
It has the lease's 25 to 30 minutes.

At first the server waited only 0.5 s for the link's close. An independent test, by a model, dropped the packets of just that connection, and each failover then
leaked a hold. The server now keeps waiting in the background for the link's receive timeout of 10 s. The cost is that a copy whose link ends within those 10 s also
relies on the lease until it reconnects. A hold still leaks if the server stops during that wait.

| Option for that leak, not built | Defect |
|---|---|
| Store the release at once, and undo it if the link stays open | If the server stops first, a connected copy has only the lease. That trades a leak for a failed mount. |
| Answer only after the link's next heartbeat or its absence | It takes over 2 s, in which the gateway repeats the release on a server that does not know the link. |

A late duplicate of a hold's PUT would need a record of each released hold, kept for as long as a duplicate can be late. `late_duplicate_does_not_restore_a_released_hold` is expected to fail,
and `hold_of_a_lost_host_is_released` shows the limit for a lost host.

## Tests

Both expected failures are now regression tests in `gateway::snapshot_holds`. `gateway::snapshot_leases` sends an older gateway's calls. The simulator's round
`CollectionDuringAttach` races an attach with a deletion and a collection.
