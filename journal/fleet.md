# The fleet: 150 servers on separate machines

The results are in [docs/fleet.md](../docs/fleet.md). All runs on separate machines used one binary,
from before the two changes below.

## Bytes per commit

The first run, 10 servers on 2 shards at 24 KiB, had a p99 of 96 ms. Two repetitions had 4.0 and
7.2 s, and 50 servers on 10 shards had 35 s. In each, one shard's intake fell from about 100 MB/s
to 50 to 85 MB/s while its machine used more CPU time.

| Guess | Test | Result |
|---|---|---|
| The emulator waits for the host to provide fresh memory | A first touch ran at 230 MiB/s for each thread. After touching 27 GiB of each shard's machine in advance, most ran at 1,500 to 2,300 MiB/s | The next run, of 150 servers, still failed |
| One thread of the emulator is saturated | `top -H` showed its main thread at 99% | A misreading: `/proc` showed the load spread over all workers |
| The machine's network path is saturated | At 60 to 170 MB/s, its two single tunnel and relay processes used 0.3 to 0.45 and 0.4 to 0.7 cores; in a collapse both approached 1 | The likely cause. Its capacity varied, and was not measured alone |

A log stays on one shard, so 150 logs on 30 shards are uneven: the busiest received 170 MB/s and
the idlest 20. The 150-server runs therefore write 4 KiB for each commit.

## A slow shard collapses under takeovers

150 servers at 24 KiB did not merely slow down. After 28 s, leases on the saturated shards expired.
Each volume of a closed log chooses its own new owner, and each new owner reads all of the log's
indexes, 128 at once, from that same shard. More leases expired: at least 36 servers were fenced within
a minute. Four shards each sent 5.8 to 8.9 GB in that time, at 40 to 100 kB for each GET, while their
intake fell to 1 to 30 MB/s. One had 10,000 connections, since a timeout closes a connection and the
retry opens another. One of the four had recovered when the run was stopped.

The 30 s store outage at 4 KiB ended with the same signs on four shards: 15 to 64 MB/s sent, and 17
to 72 PUTs a second instead of about 245. 28 servers were fenced in the 50 s after it. It came right
after the rolling restart, whose cold caches turned 60,000 reads a second into GETs, and the outage
into 220,000 attempts a second.

| Option | Effect | State |
|---|---|---|
| Read the last 64 KiB of an entry with an index and 8 KiB of others, instead of 256 and 16 KiB, and the exact length if that is too short | 16 survivors of one server at 24 KiB, on one busy machine: the store sent 16 MB in the first 3 s (one run), instead of 34 and 42 MB | Done. It gains little at 4 KiB, where entries are small |
| Give a closed log's volumes to at most 8 servers | One kill at 4 KiB cost 286 MB and up to 7,800 GETs a second on one shard, above S3's limit for a prefix. It would divide that by up to 5 | Not built |
| Limit requests in flight for each shard, and lower the limit on timeouts | Addresses the collapse itself. Today's limits are fixed and shared by all shards | Not built |

## A minority evicted healthy servers

Five of 150 servers were cut off from the other servers and the clients, but not from the store.
They were evicted, as designed. Within 8 s they had then evicted five healthy servers.

Two of a member's three monitors suffice for an eviction, and in a large ring two neighbours can
both be in a small minority. Their former incarnations, which are still members and whose addresses
still answer, make that likelier: each of the five victims was close in the ring to one.

A server now evicts only if it reaches a third of 16 evenly spaced members. The pings overlap the
vote, so an eviction takes no longer. A third rather than a majority keeps the behaviour of small
clusters, whose clients may be on either side. The sample is fixed, since a random one would
eventually pass. `small_partitioned_group_evicts_no_server_of_the_majority` covers it in virtual time.

## A mistake in the method

`snapdisk bench` prints no report when it fails. The failure run ended with the store outage, which
made generators time out, so its timeline was lost and the other failures were repeated without it.
