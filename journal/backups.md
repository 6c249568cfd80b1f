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

These are single runs of `scripts/run-backup-benchmark` with a debug build (`opt-level = 1`), on 8 cores of a busy 32-core AMD EPYC host. Both stores were
in memory with 50 ms of latency, and shared 4 cores with the clients. The full sizes, 20 GiB and 40,000 volumes, and a release build have not been run.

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
