# One record per name, and a separate index

**Problem.** 4,000 forks at once must not contend, a crash must not block a name, listing must not
slow down with the number of names ever used, and a delayed duplicate of a request must not act on
a newer volume of the same name. Only the chosen options were built; the others were reasoned about.

| Option | Verdict |
|---|---|
| Shards that each map many names, replaced by CAS (the first plan) | A shard takes about 10 updates a second at 50 ms, so 4,000 creations in 10 s need hundreds of shards or batching, and a listing reads them all. |
| One record per name, deleted with the volume | S3 has no conditional DELETE, so a late duplicate would remove a newer binding. |
| One record per name, never deleted | A listing slows down with every name ever used. |
| That, and an empty index object per volume, whose key has the name and the identifier | Chosen. The key is never reused, so it can be deleted. It costs a creation one more round trip. |

The index is written first, so it also leads the collector to whatever a crash leaves behind. It
has 16 partitions, which a listing merges.

**A name is never freed.** It is free if its manifest is deleted, and the next creation swaps the
record. That removes a step at which a deletion could crash.

**Request identifiers** are in the manifest, so they commit with their effect. A new volume inherits
the list of the name's previous volume, which makes a late `delete` harmless. The list is limited to
256. A durable record per request would have no limit, but could never be deleted either.

**Hidden snapshots.** The first plan retired one when its forks are ready. Then 10,000 successive forks
of an unchanged template would fill its snapshot list. A hidden snapshot now stays live while it
equals the head, and later forks reuse it without a write.

**A mistake that a test found.** An abandoned fork did not know its parent, so its pin kept a deleted
parent until that was next collected. The `Creating` manifest now names the parent.

## Finding work

An idle server may spend about 2.5 requests a second on maintenance, whatever the number of volumes.
One budget for both scanning and collecting would let a collection (35 requests) delay the scan, and
with it the scheduled snapshots, by 14 s each. So each has half. Which volumes are unchanged is
remembered in memory only: recording it in the manifest would cost a CAS for each collection.

The first collector read all segment tables again after compacting the head. 1,000 volumes with 30
snapshots each then took 13.8 s on four servers, bound by the request rate limit. It now reuses the
snapshots' part.

At 40,000 volumes a pass then took 405 s, and the reference load's commit p99 went from 79 ms to 271
and 710 ms. The host was overloaded, and even cached reads slowed down tenfold, so the cause is not
established. Two possible causes were removed afterwards, without a new measurement: volumes were
charged to the rate limit only after their collection, so 64 started at once, and their table reads
could occupy all of the store client's read slots. `maintenance-under-load.md` has the later
measurements.

## A damaged manifest

One damaged manifest failed every listing, the collection of its parent and its forks, and the sweep of
logs, which discarded the report of a whole `gc`. The volume could not be deleted.

| Option for the deletion | Verdict |
|---|---|
| Write a tombstone | Loses data: it frees the volume's segments and its pin on its parent, and forks reference both. |
| Rebuild the roots from the forks' manifests | Their roots say what they reference now, but a fork of a fork needs the same again, with no single read to rest on. |
| Free only the name | Leaks the segments for ever. |
| A state `Discarded`, which keeps everything until no fork pins the volume | Chosen. It is one retired snapshot with an unknown root, so the existing pin protocol applies. |

Reading this code found a worse fault. A *missing* manifest counted as an unfinished creation unless the
volume had segments. A fork that had never been written has none, so the collector made it a tombstone,
and its parent's collector then deleted blocks that the fork's own forks referenced. A bound name or a pin
now also proves that a manifest existed.

## Totals of `gc`

Each collector followed a chain of deleted relatives by itself, so several deleted and counted the same
objects. A requested pass now returns the relatives to the coordinating server, which collects each once
in a further round. The work that preceded an error is counted too.

A dry run estimated each volume by itself. After 20 rounds of "fork, delete the parent" it predicted 0 bytes,
and the real pass deleted 25 MiB. It now runs the same rounds, and tells each parent which pins would be gone.
