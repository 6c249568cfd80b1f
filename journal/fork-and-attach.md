# A fork and its attachment in five round trips

**Problem.** A workspace's start (a fork, an attach and the first read) took about 800 ms on a store with 50 ms of latency. The goal was a p99 of 300 ms.

## The round trips before

| Step | Round trips, in order | Count |
|---|---|---|
| Fork | Both name records; the source's manifest; the index entry; the draft; the name and the pin; the source again; the commit; its version record | 8 |
| Discovery | The list of members, for the API's status | 1 |
| Attach | The name record; the manifest; the manifest again; the acquisition; the attachment; its version record; the confirmation of the link | 7 |

## The minimum

Each of these must follow the one before it:

1. The draft. A pin or a name that leads to no manifest looks like the loss of one.
2. The pin.
3. The read of the source, since a collector that has missed the pin has retired the snapshot first.
4. The commit.
5. Its version record, before any write is acknowledged.

Everything else now runs beside one of them.

| Change | Round trips saved |
|---|---|
| The commit also sets the owner and the attachment. A lightly loaded server runs the whole fork. | 7: the whole attach, since the link's confirmation overlaps the version record |
| `GET /v1/addresses` answers from the members in memory. | 1 |
| The index entry is stored with the draft, the listing runs with the pin, and the binding with the read of the source. | 1 |
| A server remembers the snapshots that it has forked. Step 3 verifies the entry, since a deletion and a compaction both retire a root. | 1 |
| The draft is stored while the name is looked up. A used name costs two more, for its tombstone and an update of the draft. | 1 |
| The reply has the sector size. | 2, for a kernel device only |

`first_read_of_a_fork_takes_five_round_trips` checks the result in virtual time. The prefetch of the working set starts with step 1.

With real processes (a debug build, three servers, a socket, from the start of the command to the first read's data), 100 starts took 284 ms at the median and 309 ms at most.
The first starts, on servers that had neither the snapshot nor its pages, took up to 483 ms.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Store the pin with the draft, for four round trips | A collector would find pins without a child, and could not tell them from those of a lost manifest. |
| Serve before the version record | The loss of the manifest, and a late duplicate of the draft, would then lose acknowledged writes unnoticed. |
| Attach any existing fork of the same snapshot | Two hosts that choose one name would see each other's data. The manifest stores a digest of the host, the socket and the source instead. |
| Derive the request's identifier from the command | After a deletion, the same command would count as a repetition, and could create nothing. |

## A mistake

With the draft beside the index entry, a crash can leave a draft that no entry leads to. I had taken that for harmless, since it is as small as a tombstone.
Three of 100 simulator seeds found such a draft after the final collection. `gc` now reads up to 1,000 manifests that have no other object.
