# Exact quotas without a transaction across volumes

**Problem.** Nothing capped a customer. A quota is a sum over many manifests, and the store has only a compare-and-swap (CAS) of one object.
It must never be exceeded, must refuse only when it is really used up, also after a crash, and must not serialize a tenant's forks.

| Option | Why not, or result |
|---|---|
| Write an index entry, then list the tenant's index and count | One LIST for each 1,000 volumes in each creation, and two creators at the limit both see each other and both fail. Not built. |
| A counter that only grows, and a recount when it reaches the limit | A tenant that churns near its limit recounts all its volumes in each creation. Not built. |
| A record with the size of each volume | Idempotent and simple, but about 20 bytes a volume in each PUT. A crash after a deletion still leaves an entry that only a read of all manifests finds. Not built. |
| Escrow: each server leases a part of the quota | A refusal is exact only after all parts have been recalled, also from dead servers. Not built. |
| Totals, and a reservation for each volume that is changing | **Chosen.** The record's size depends only on the requests in progress. |

**The rule.** A request stores a reservation before it commits the manifest. Each transaction of the ledger reads the manifests of all
reservations, and replaces each finished one with the volume's actual size. No request has a second ledger step, so a crash leaves nothing special.

**Wrong guesses.**

- The first design let the requester send the size that it had read. A paused requester then reopens a reservation with an old size, and its settlement counts a
  resize twice. Reading the manifest *after* the record's version, inside the transaction, removes that, and makes duplicates harmless too.
  `MANIFEST_READ_FIRST` in `models/tenant-quotas.pml` is this mistake.
- It also had a ticket in each edit and an epoch in the manifest, to fence a late edit. The manifest already records refused requests, which is the same fence.
- Deletions seemed to need no reservation, since they cannot exceed a quota. Without one, no later transaction knows which manifest to read after a crash.
- Waiting until no other creation is pending before a refusal never ends for a tenant that churns at its limit. A request waits only for those that were pending at its first attempt.
- The reservation could overlap the binding of the name, which saves about two round trips. But the loser of a race for a name then holds a slot while it is
  certain to fail, and the bounded wait could refuse another request for it. The reservation follows the binding.
- An import has a temporary volume and its fork at once. Counting both refuses the last import that fits, and counting neither lets any client evade the quota with one header.
  Temporary volumes have their own sum.

**Throughput.** A transaction takes two round trips with a cached record. Servers that each committed their own batches would win in turn, so all send their
requests to one member, chosen by rendezvous hashing. It holds no lease: after 2 s a server commits for itself, and the CAS keeps that safe.
In virtual time, with 8 servers and a store latency of 50 ms, 1,000 forks for one tenant at 200 a second took 52 commits of its record. Their median latency was 601 ms, and
the maximum 696 ms (`forks_of_one_tenant_share_the_commits_of_its_record`).

**Checks.** The model has four weakened variants, each of which fails. The simulator checks the quota at each commit of a manifest, and probes for a wrong refusal.
Cluster tests crash a server in each round trip of a creation, fork, resize and deletion.

**Limits.** A manifest that is discarded as damaged no longer says its tenant or size, so it counts until `tenant set --recount`. The reservation of a crashed
resize or deletion that nobody repeats or needs stays, and costs two GETs in each transaction until its volume is deleted.
