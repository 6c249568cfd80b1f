# A move paused a volume for the whole outage of a shard

**Found by** an independent test, by a model. One shard refused PUTs for 30 s. The rebalancer or an operator moved a volume of that shard, which then had no commit and no cached read for 26 to 30 s, while
its neighbours stalled for 0.2 s. A fork stalled in the same way if only its source's shard was down.

**Cause.** A release paused the volume before its first request to that shard. Only a `replicated` volume could resume, only when the lease expired, which shows an outage of the *log's* shard, and only twice. A drain,
a change of the class, an attach and a detach used the same pause.

| Option | Verdict |
|---|---|
| The rebalancer avoids failing shards | It learns of a failure only from its own requests, and a fork needs its ancestors' shards too. It does nothing for the other users of the pause. |
| A timeout alone | A clean volume's first PUT is its CAS, and no pause can end after that. |
| A probe object on the shard, beside the manifest's GET | No added latency, but it misses a failure of one volume's prefix or of its manifest. |
| A fixed timeout | On a slow link, a busy volume's move or forced detach would never complete. |
| **Rewrite the manifest first, and double the timeout with each attempt** | Chosen. A new attempt needs the previous checkpoint to be stored, so a pause of 8 s needs three earlier ones that each met a new outage or a slow store. |

Only the last was built. The edit can now be withdrawn until the CAS itself, since the fence of an earlier owner and the archive of requests also precede it.

**Cost.** A release or displacement with connected clients has two more PUTs, and takes one or two round trips longer, outside the pause. On a store that allows one write a second to a key, it also waits that second while it serves.
A paused checkpoint that needs more than 1 s is repeated.

A handover to an incoming gateway [rewrites the manifest](abandoned-write-of-an-incoming-gateway.md) too.

## The target after a long wait

A target's replica set ended 10 s after the warm-up, so [a longer checkpoint](outage-before-the-first-replica-set.md) left the volume without one. A move that has waited for an outage could also be released for a target that had
died. The source now checks its target every second, which keeps the set, and refuses the release if the last answer is 5 s old. A change to `replicated` forms the set first too.

## A move waited for an unrelated shard

That request had not been identified. It was the listing of the members, which `volume move`, `drain` and SIGTERM began with. They now use the previous list after 2 s. Only a refusal still needs a current one.
A starting server still needs every shard: it verifies each one's identity, and must not join without the cluster record.

## Still open: an outage between the release and the acquisition

The release, the acquisition and its version record take three round trips, and an outage that begins then stalls the volume until its end. With moves that start 60 ms apart and a latency of 50 ms,
a whole-store outage stalled 3 or 4 of 12 `replicated` volumes in four runs, and 2 and 4 in two runs of the previous release. The old owner cannot tell a lost release from one that was applied, after which any server may write.

| Idea | Why it does not help |
|---|---|
| One CAS that names the next owner | It saves one of the three round trips. Neither server may serve while that CAS is unresolved. |
| Resume after a timeout, and have the next owner replay the old one's log | That log is still open, so the next owner would have to fence a healthy server, for all of its volumes. |
| Name the successor in the manifest first, and hand over by a message between the two | This would close the window. But then either of two logs can hold the last writes, so each takeover, edit and collection of such a volume needs both servers' answer or fence, and the successor serves a root that no manifest protects. It is a second ownership protocol. |

None was built then. [The first one](pause-of-a-move.md) has since shortened the window to two round trips. `commits_continue_if_an_outage_follows_the_release_of_a_move` remains an expected failure.

**Tests.** `cluster/pauses.rs`, the simulator's round `move_without_puts`, and the mutations of pauses in `shard-outage.toml`.
