# One rule for lost writes

**Problem.** A snapshot must not succeed without a write that was acknowledged before its request. Independent tests, by a model, found that rule wrong in
both directions:

| Case | Result |
|---|---|
| A failover over 90 s before a volume's turn in `run-schedules`, or during an attempt that was retried | The command succeeded without the write. |
| A failover, a restore, and an HTTP snapshot 100 s later | Refused. The restore released the volume, and only an owner increases the age of a loss. |
| A failover of a volume that had only write-through clients, or none | Refused for 70 s, although no write could be lost. |

The guard also held an expected token, a last loss, a reading and an age as independent options, and forks repeated two of its comparisons.

## When a takeover records a loss

It records one unless the manifest proves that no acknowledged write was unsaved. The whole rule is `Manifest::record_write_loss`.

| Option for the proof | Cost | Decision |
|---|---|---|
| A manifest field, which the owner clears before it opens a write-back session, and sets in any commit at which no such session or cached write exists | One manifest update for a `NAME+TOKEN` connection to an owned volume that has had none | **Kept** |
| The same, with the session writing through until that update is stored | No delay of the handshake, but a branch in the write path | Not built: a plain handshake needs the store anyway. |
| A mark in each log batch that says that the cache is empty | The next write must be durable before its reply, so a write and its flush cost two commits | Not built |
| A list of volumes with cached writes in each lease renewal | The same, for the first writes after each idle period | Not built |

The acquisition for a `NAME+TOKEN` handshake, or for a volume whose connections follow it, leaves the cache enabled. So a first connection and a move
cost no further request. A server of format version 3 drops the field, which only makes a takeover record a loss, so the field needs no activation.
A recovery or the loss of a replica set discards durable writes, and records a loss whatever the field says.

An open write-back connection whose writes are all flushed still counts. Its history differs from one with a further acknowledged write only in the memory of the failed owner.

## The age of a loss

An edit that releases a volume within 90 s of a loss acquires it again. The alternative was the manifest's age by the store's clock, which needs no owner, but would
let a step of that clock hide a loss. If all servers stop within those 90 s, the age resumes only at the next scan or request.

## Scheduled snapshots

Each snapshot stores the identifier of the volume's last loss. `run-schedules` examines the newest scheduled snapshot, whichever attempt or scan took it, and names the
volume unless that loss is provably older than the request. The request's age is the same as for any HTTP call: the stated age plus 60 s.

The earlier code ignored losses over 90 s old, because an idle volume's age stops at its release, so a long run would name it for ever. Now the first snapshot with the same identifier dates
such a loss. That uses wall clocks, with a margin of 60 s, and only for a loss that is over 90 s old by monotonic clocks or has been superseded.

A server of format version 3 stores no identifier in a snapshot, and drops the existing ones. Such a snapshot first counted only for the attempt that took it, so a retry missed
the loss, even one that followed the activation of version 4. Now the last loss is assumed to precede it, and the snapshot's own time dates that loss. The cost is a
false report if such a snapshot and a later failover are both less than about 2 minutes older than the request. The test is
`retried_run_of_the_schedules_reports_a_snapshot_without_a_loss_identifier`.

Comparing only the identifiers of consecutive snapshots needs no clock, but was rejected. It fails a run for a failover that is hours old, and misses a retry whose first attempt took the snapshot.

## One precondition

The guard resolves each attempt to one `Precondition`: a token, a last loss, or none. The API, the owner's commit and a fork's pin all check it with one function.
The guard now also measures clock stops after its query of the owner. Before, a pause between the measurement and the query increased only the age of the loss.
