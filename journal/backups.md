# Online, incremental backups

## The problem

The only backup was a copy of the bucket with every server stopped, which a cluster with thousands of mounted volumes never allows.
`volume export` works online, but drops snapshots and sharing: a fork with 3 KiB of its own data exported as 1.5 GiB.

Four properties of the format shape any design:

- A block's or a page's checksum includes its segment and offset, so stored bytes cannot move without a new checksum.
- A diff compares locations, so a compaction looks like a change.
- A fork references its ancestors' segments, also those of deleted volumes.
- A segment has no table of contents. Only a walk of a map can verify its blocks.

## What a backup stores

These options were compared on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| Whole segments under their own keys | No walk of a map, and sharing for free | It copies dead blocks: a block that is rewritten in 120 checkpoints can be sent 120 times. It cannot verify what it copies, so one wrong response would damage all later backups. A late duplicate of a prune's DELETE would remove a segment that a later run has uploaded again. |
| A second block map in the location, updated by the diff from the last backup's root | One function serves the backup and the restore | The last backup's root must stay in the cluster until the next one. A held snapshot keeps its segments out of compaction, so no volume that is backed up would ever be compacted, and no deleted one freed. The location would need its own compaction. |
| Blocks by content hash | Compaction transfers nothing | It needs an index of all blocks, and fails once payloads are encrypted with a nonce. |
| **The referenced ranges of segments, unchanged, in packs** | Only live bytes, each verified. The old map pages are in the backup, so the diff needs nothing in the cluster. The cluster's compaction also compacts the backup. | A read needs the pack's table. What compaction moves is sent again. |

A volume's record lists its packs, each with the first and last segment that it has. That keeps a record at about 60 bytes for each 8 MiB,
and independent of every other record. So a fork's correctness never depends on its parent: the parent's record is only the first
guess of what the location has. A wrong guess costs transfer, and no data.

The copy asks the packs' tables whether they have each item that a diff reports. Without that step, the first backup after a rewrite of the
snapshots would send the whole history again, because each rewritten root differs from its predecessor as before.

## No hold

The obvious way to copy a live volume is a hidden snapshot with a hold. That costs about four writes to the cluster's store for each volume, stops its
compaction meanwhile, and leaks the hold when the server dies, so it would need an expiry.

The copy needs none of it. Locations are never reused and each item is verified against its location, so a collector can only make a read
fail. The copy then reads the next manifest, which is as valid a point as the first, and keeps the packs that it has. Like the pre-copy
of a live migration, each round is shorter. The price is a repeated walk of the head's map, and that a point can be later than the request.

`Edit::Checkpoint` refuses while a gateway has yet to resend its unflushed writes, which lasts 10 minutes if the gateway has died. A backup promises only
flushed writes, so it has its own request, which checkpoints what is durable.

## Runs and prunes

One catalog record in the location orders them, with the rule of the cluster's own collector: what one read shows to be garbage stays garbage. A lock
with a timeout was rejected, since a paused prune would then delete what a later run references. A first draft gave each attempt its own run, which
inherited the earlier ones; the protected set then had to follow the chain. Letting all attempts join one run removed that.

A new cluster that backs up to the lost cluster's location must not displace that cluster's backups with empty ones. So retention counts for each
cluster, and a restore refuses to guess between clusters.

## A lost catalog

At first a missing catalog made every writer fail, and readers saw an empty location: one object of a few KiB could void all backups. Each index now has a copy of its
catalog entry. But an index does not prove that its backup is complete. A prune may have dropped the backup and paused before its deletions, or may have ended the run just before
an attempt wrote the index.

| Option | Result |
|---|---|
| A second copy of the catalog | It is written after the first, so it can be stale, and a stale catalog makes newer backups garbage. |
| Keep only the indexes whose records and packs all exist | A listing then costs a read of every record, and one missing pack would make 40,000 intact volumes garbage. It also does not stop the paused prune. |
| **Keep every index, and rely on none** | A recovered backup is no base and does not count for `--keep`. The price is one full transfer. |

The lost catalog's last run is unknown, since a pruned run leaves nothing, and the paused prune deletes every unreferenced object up to that number. A fixed gap
would repeat its numbers after a second loss, so the gap is the Unix time. Two attempts of one run can each leave an index, and nothing shows which of them completed it, so both become backups.

## The restore

Copying the segments back under their old identifiers would be fastest. But it cannot restore into the same cluster or under a new name, and it
would bypass the creation of a volume. So a restore writes new segments, each root as the previous one plus a diff, with `copy_block`, which decodes nothing.

Segments must exist before the manifest that references them, and a collector abandons a `Creating` manifest after 5 s.

| Option | Result |
|---|---|
| Create the volume, and fill it through its owner, as an import does | A client could open a half-restored volume under its real name. |
| Write the segments without a manifest | A collector reports them as a volume whose manifest is lost. |
| **A draft that the restore renews every 5 minutes** | One condition in the collector. A late renewal only makes the restore start again. |

A fork's source must be live when the fork pins it, and a collector retires a hidden snapshot within seconds. So the sources are restored as temporary snapshots,
of a temporary volume if their own is deleted or not selected. Those already have an expiry.

The cluster generation refuses a copied bucket's old clients, but it applies to all volumes, so one restored volume would refuse every name in a live cluster.
New identifiers already replace all tokens. For names without a token, the manifest names a marker, which `reset-export --after-restore` deletes.

## Credentials

A request could carry the location's keys, and the coordinator could forward them. They would then be in the memory and the traffic of every server, in clear without
TLS, and a schedule would have to store them in the bucket. Each server reads them from its environment instead, where it also has the store's. The cost is a
rolling restart to add them.

## Measurements

### First version

These are single runs of `scripts/run-backup-benchmark` with a debug build (`opt-level = 1`), on 8 cores of a busy 32-core AMD EPYC host. Both stores were
in memory with 50 ms of latency, and shared 4 cores with the clients.

| One server with 4 cores and no client; a full 4 GiB volume that compresses to 2.1 GiB | Time | Of the volume's size | CPU |
|---|---|---|---|
| `create` | 6.9 s | 590 MiB/s | 6 s |
| `verify` | 5.9 s | 690 MiB/s | 4 s |
| `restore` | 12.1 s | 340 MiB/s | 8 s |

The backup moved 310 MiB/s of stored data, so incompressible data would miss the goal of 500 MiB/s in this build.

| Four servers with 1 core each; 4,000 small volumes with 3 snapshots, all still owned | Time | Transferred |
|---|---|---|
| First backup | 20.0 s | 253 MiB |
| After 1 MiB of one repeated byte in 2% of them, three times | 6.6, 6.5 and 6.4 s | 0.9 MiB |

The first guess was that threads of lower priority would protect commits. They did not:

| Reference load for 15 s on the copying server | p99 alone | p99 during backups |
|---|---|---|
| No limit, about 350 MiB/s of stored data | 152 ms | 254 ms |
| `--background-bandwidth 64MiB`, with which backups moved about 125 MiB/s | 152 ms | 156 ms |

Whether the server or the stores' shared cores delayed the commits is not known, nor why the load alone had twice its usual latency. A server whose
volumes have clients now limits its backups to 64 MiB/s, as it does its compaction.

### At full size

`scripts/run-backup-benchmark` produced these figures with a release build, once each unless a cell has several. The host's load average was about 100 on 32 cores, so each is an upper bound.
That build did not yet [check the objects that a backup shares, or verify before a prune](backup-retention.md). The volumes' first content compresses to half, and the changes do not compress.

| Case | Time | Transferred |
|---|---|---|
| **One server with 4 cores, and a full 20 GiB volume** | | |
| `create` | 37 s, or 555 MiB/s of the volume | 10.6 GiB, or 294 MiB/s |
| `verify` | 30 s | 10.7 GiB |
| `restore`, of a 4 GiB volume | 14 s, or 297 MiB/s of the volume | 2.1 GiB |
| **The same server, and a full 1 GiB volume** | | |
| First backup | 3.5 s | 533 MiB |
| After 16 writes of 1 MiB | 1.4 s | 16.0 MiB |
| After 256 scattered writes of 4 KiB | 1.4 s | 1.2 MiB |
| After 4,096 scattered writes of 4 KiB | 1.9 s | 16.7 MiB |
| After a compaction that rewrote 202 MiB | 1.7 s | 202 MiB |
| First backup of such a volume with 1,000 forks, each with a write of 4 KiB | 84 s | 553 MiB, of which the volume has 544 |
| **Four servers, which share 3 busy cores with both stores, and 40,000 small volumes with 3 snapshots each** | | |
| First backup | 267 s | 2.5 GiB |
| After a write of 1 MiB to 800 of them | 25, 101 and 77 s | 807 MiB |
| `prune --keep 1` | 170 s | |
| `verify` | 334 s | 4.8 GiB |
| `restore` into a new cluster | 533 s | 4.7 GiB |

| Goal | Result |
|---|---|
| 40,000 volumes with 2% changed in 5 minutes | Met: 25, 101 and 77 s on 3 cores. A compiler shared them during the last two runs, the prune, the verification and the restore. The volumes had 3 snapshots, since 30 do not fit into 30 GiB of memory. |
| 500 MiB/s for each server | Met for the volume's size, 555 MiB/s, but not for its stored bytes, 294 MiB/s. A server with clients stays at 64 MiB/s. |
| At most 1.5 times the changed bytes | Met: 1.00 for writes of 1 MiB, 1.01 for 64 KiB, and 1.04 to 1.2 for scattered 4 KiB. A compaction costs exactly what it rewrote. |
| 1,000 forks store the template once | Met: 9 MiB more than the template, and 41 KiB after its deletion. |
| Commit p99 rises by at most 10% | Met in two of three pairs, with 5% and 9%. The third had 41% with an unchanged median, and its cause is unknown. |

The reference load alone again had a median of 130 ms, twice that of a cluster. The benchmark has one server, which has no peer to confirm its replies; that is a guess, and was not tested.

A profile of a 4 GiB volume showed no hot function. The server used half a core in a backup and a third in a restore, so the limit was the sequence of round trips: each window of 512 MiB was
listed, then transferred, and in a restore then written to the map. An experiment, which is in commit `28860883` only, listed the next window meanwhile, and let a restore write the previous one's map meanwhile too.

| A full 3 GiB volume; debug builds, alternately | In sequence | Overlapped |
|---|---|---|
| `create` | 5.9 and 6.3 s | 8.3 and 4.5 s |
| `verify` | 4.9 and 4.0 s | 3.3 and 3.6 s |
| `restore` | 10.4 and 10.2 s | 8.8 and 8.3 s |

The guess was a factor of two, and the gain is about a fifth. The run of 8.3 s took twice the CPU time of the other, with the same binary. The peak RSS did not change. What remains is the
budget of 128 MiB, of which a restore uses half, and the drain of its batches at the end of each window.

The worst gap was elsewhere. Every fork of a real template counts as a large volume, and a server admitted six of those at once, for their whole task. So 1,000 forks took 84 s, and 31 s when none had changed but all had an
owner. Their restore did not finish within the 40 s that remained of that run. In the same experiment, the permit covered only the walk and the transfer. Admitting a volume by the size of its change would be better still. It was not built, because one step of a walk loads up to
2,048 leaves before it knows that size, which 64 tasks cannot afford.

### An independent test

An independent test, by a model, ran backups, prunes and collections against four real servers that were killed or paused every few seconds. Its volumes had both classes, and were written, forked, snapshotted and deleted meanwhile. It destroyed the
bucket, restored four of the backups into clusters with other numbers of shards and further kills, and compared each volume with its history. It found no wrong content. It did find that the repetition of an interrupted restore left the first
attempt's temporary volumes for a day. The simulator then found that a catalog that was corrupted again during its repair failed the request.

Three of the nine mutations survived 100 seeds: the skip of an owned volume, the deletion of a later run's objects, and the missing pin of a restored fork. Each needs an order that random faults rarely give. The final phase of a seed now has all three:
a durable write between two backups, a prune whose listing is delayed past the start of a run, and collections between the restore and the comparison.
