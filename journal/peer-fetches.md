# Forks read their template through other servers' caches

## Problem

Each server fetched a template by itself, and all of a template's segments are on one shard. When 100 forks started on 6 cold servers, the store served
6.9 to 7.9 times the stored size of the 128 MiB that they read. With 150 servers, one shard would send 150 copies.

## Options

Only the chosen design was built. The others were rejected on paper.

| Question | Options | Choice |
|---|---|---|
| Who has a range? | Ask some servers whether they have it; a directory; a fixed home that fetches on a miss | A home. In a storm all servers miss at the same time, so asking finds nothing, and a directory needs updates. |
| The unit that has a home | Stripes of 1 MiB; a segment | A segment. Stripes spread a hot segment better, but a fetch of several stripes has several homes, and two servers' pending fetches can then wait for each other. |
| Which segments? | All; those that a volume has inherited | Inherited ones. Only one server reads a volume's own segments, so a home would add a hop and a second cached copy. |
| The hash | Of incarnations; of names | Of names, so that a restarted server is the home of what its disk cache holds. |
| Ranges that differ between servers | Fetch aligned chunks; assemble a response from the cached extents | Assemble it, in units of 16 KiB. Aligned chunks would multiply the bytes of scattered small reads. |
| A slow home | A timeout and then the GET; a hedge | A hedge, since the home may only be waiting for a store that is as slow for the caller. |

Wrong bytes from a home first took the path of a damaged object, which repeats each block's GET in sequence: 256 round trips for a read of 1 MiB.
The reader now suspends the home and repeats the whole fetch once.

## Results

Six cold servers on 12 cores of one machine, whose other work kept the load average at 45 to 105. The store has 50 ms of latency. The figure is the store's sent
bytes over the stored size of the 128 MiB, metadata included. Each number is one run.

| Reads of each fork | Forks | Without homes | With homes |
|---|---|---|---|
| All 128 MiB in sequence | 100 | 7.9, 6.9 | 1.63 |
| | 500 | | 2.58, 2.70 |
| | 500, on an idle machine | | 1.16 |
| 200 dependent reads of 4 to 128 KiB | 100 | 7.0 | 1.34 |
| | 500 | | 1.45 |
| | 500, on an idle machine | | 1.40 |

With 100 forks, the reads took 5.4 instead of 5.6 s and 3.5 instead of 3.6 s, and the servers used 8% and 1% more CPU time. The goal was 1.5. One server's readahead
past the 128 MiB alone accounts for about 1.15. In the busy sequential runs of 500 forks, the median read took 1 s for lack of processors, which probably started the hedges.

## Limits

- A fork without siblings pays the hop too, and its data also occupies the homes' caches.
- A home does not verify what it serves. If its copy is damaged, each caller suspends it again until that copy is evicted.
- The member list has no zones, so a home can be in another one. `peer_fetches = false` avoids that traffic.
