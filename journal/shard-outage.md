# The outage of one shard

**Problem.** With six servers, 48 busy volumes and one of four shards down for 40 s, 33% of the volumes stalled, and 27 to 40% of the creations and snapshots succeeded.
A server whose log was on that shard had no lease and no commits, and nobody could seal its log. A creation needed four partitions: the name record, the index, the archived requests
and the volume. Each had its own hash, which gives 0.75⁴ = 32%.

## The logs

| Option | Result |
|---|---|
| Start a second log on a healthy shard, and keep the first for the volumes that cannot leave it | Not built. A server would have two incarnations, which membership, monitors and gateways all assume it has not. A join also needs the shard of the member list. |
| Fence the server, and rejoin with a new log | Rejected. Its volumes need the entries on the failed shard, and the fence drops the only other copy of them. |
| **Release the volumes to other servers, without the lease** | Chosen. It is a planned move, so takeovers do not change. |

The cost is that the affected servers are idle until the shard returns, and that a cluster of one server gains nothing. A volume whose manifest and log are both on the failed shard
still stalls: a quarter of the volumes of two servers in six, or 8%. Placing each volume on a server whose log is on another shard would remove that, and was not tried.

The lease never made a manifest commit safe, since a CAS can be delayed for any time after the check. It only avoids pausing a volume in an outage. So the wait is skipped only
once another shard has answered, and the log's shard has then failed six probes. `models/release-without-lease.pml` has no lease at all.

The first version moved the volumes, but left the replies that waited for the lease. A plain connection needs those before it can follow its volume, so it stalled for the whole 40 s,
and a gateway for 11.8 s, until its own timeout. A release that was applied proves that no takeover preceded it, so it now confirms those replies. In virtual time, both stalls are 3 to 4 s if the shard answers with errors, and
5 to 7 s if it hangs.

## The names

| Option | Result |
|---|---|
| New keys for new volumes, beside the old ones | Rejected. A creation must still list the old index for the name, since that detects a lost name record, and read the old archive. It would need the same shards. |
| Route all records by a hash of the whole name | Rejected. Each of the 16 listings of the index would go to every shard. |
| **A new cluster puts name group `g` on shard `g` modulo the count, and draws each volume's identifier on that shard** | Chosen. No key changes, so GC, `check` and restores do not either. |

An existing cluster keeps its hashes, and gains only the identifiers. If 16 is no multiple of the shard count, the surplus groups draw any identifier, so the data stays even.
The flag is in the first shard's identity, which each layout repeats. If all of those are lost, the start infers it from where the existing records are.

## Results

The same load, in two runs of debug builds on a shared machine. Each fails the busiest shard. Three quarters is the expected share of the names that are elsewhere, and 48 names vary around it.

| | Before | After |
|---|---|---|
| Volumes without a commit in the outage's last 8 s | 33% | 8% and 8% |
| Creations that succeed within 5 s | 27 to 40% | 81% and 81% |
| Snapshots that succeed within 5 s | 27 to 40% | 75% and 69% |

The names alone decide the creations, and the moves alone the stalls. The snapshots need both. The simulator now has three shards in a quarter of its seeds. Its first 200 seeds found
that a sharded server exited if the store briefly rejected the listing of the log slots.

## The test of a move at the start of an outage

That expected failure first showed its symptom with the first shard, so its other three never ran. Two unrelated changes shifted the phase of the lease renewals. The symptom
then vanished, and the second shard's case never ended: its move waits for the failed shard, and the test had no end of the outage. Which request waits was not established.
The outage now lasts 12 s, and the test tries several phases.

## A `replicated` volume without a set

**Found by** an independent test, by a model. With two servers and so no replica set, such a volume stalled for the whole outage of its owner's log shard, while a `store` volume moved after 3.3 s.

The move selected volumes by their class. It now selects those whose log cannot commit, which includes a replicated log without its set's grants. The release is the same, so the model is unchanged.
The test is `replicated_volumes_without_a_set_leave_the_shard_of_the_log`.

## A rejoin waited for an unrelated shard

**Found by** an independent test, by a model. A server that was fenced during the outage of a shard stayed out until its end: it listed the log slots there, or placed its new log there.

A rejoin now probes all shards first, and takes a random working one without a reservation if any fails. That costs two round trips in a sharded cluster, and 1.5 s if a shard hangs. A timeout around the old
steps would cost nothing in the usual case, but would abandon a PUT of a log state. The test is `fenced_server_rejoins_while_another_shard_is_down`.
