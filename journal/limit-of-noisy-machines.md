# The limit of a commit on noisy machines

## Question

On 150 shared machines, most of the `replicated` p99 was [outside the servers](where-the-time-goes.md#the-first-run). How much of a commit's tail would any program have on such machines,
and how is the rest divided between the client's machine, the gateway, moves and peers? One machine cannot answer that, since its noise is injected. 18 servers are the smallest fleet that probably has a slow machine.

## The empty protocol

A small program ran beside the load, on the same machines and the servers' cores. A client sends 24 KiB through a local relay, which stands for the gateway, and then a flush.
For `replicated`, the server and two neighbours then fsync 12 KiB. For `store`, it sends 12 KiB to a shard's machine, which answers after 50 ms. Two more variants stop at the relay and at the server.
Each client machine makes 18 such commits a second of each variant, one a second on each connection, timed from their schedule.

It is no strict lower bound, since its threads sleep between commits and the load's own traffic adds to its noise. It has no pacing, no order between commits, and no backlog.

## Answer

18 servers of `a43bc3ed`, with the method of [the manual](../docs/fleet.md). Cells are p50; p99 in ms, for seconds 20 to 60 of one run.

| | `replicated` | `replicated`, without rebalancing | `store` |
|---|---|---|---|
| The client's machine alone | 0.3; 7 | 0.5; 36 | 0.4; 29 |
| With its two round trips | 5.7; 50 | 11; 254 | 7.6; 196 |
| The whole empty protocol | 11; 70 | 24; 289 | 65; 237 |
| snapdisk | 11; 76 | 25; 1,840 | 88; 6,200 |
| The wait inside its servers | 4.4; 37 | 6.6; 92 | 74; 159 |
| snapdisk's p99 on the five better client machines | 55 to 93 | 149 to 261 | 195 to 239 |

The first run was within 8% of the empty protocol, with no move in that period. In the other two, **one client machine** fell behind by seconds; in the last it had lost 5.5 of its 8 cores, and needed 2.8.
So the second column says nothing about rebalancing. My first guess, that moves made the `replicated` tail, was wrong.

That left three parts that a server can change: the number of round trips, the commits that went through the store while a replica set changed, and the stalls of shards.

## Second question

Do the changes that one machine suggests, for `replicated` commits and for late entries, shorten the tail on those machines? The noise changes within minutes, so the builds alternate, each beside the empty protocol.

Yes. Each cell has two runs of 30 s, on 18 servers. The p99 alone would rank the `replicated` builds wrongly. The `store` servers were development builds.

| Build | Commit p99, ms | The empty protocol's | Ratio |
|---|---|---|---|
| `replicated`, `bd374b6c` | 108, 145 | 91, 102 | 1.19, 1.42 |
| With [set changes without the store, and the choice of peers](replicated-tail.md) | 53, 78 | 52, 74 | 1.03, 1.06 |
| Also with early commits | 93, 65 | 106, 66 | 0.88, 0.99 |
| `store` | 154, 1,018 | 100, 107 | 1.54, 9.5 |
| With a [secondary shard](secondary-shard.md) | 108, 136 | 77, 120 | 1.40, 1.14 |

The 1,018 ms came from three servers for 20 s, presumably from their shard. No such period happened in the runs with a secondary shard, so two runs do not prove that it would have covered it.

## Third question

Do 150 servers keep up with those changes and with the new rule for slow servers, also through the kill of a server? Their slowest shards, servers and clients do not exist among 18.

No server stays behind any more, but the p99 is still 2 to 3 s. [The table](where-the-time-goes.md) has that run.
