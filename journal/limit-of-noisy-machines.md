# The limit of a commit on noisy machines

## Question

On 150 shared machines, most of the `replicated` p99 was [outside the servers](where-the-time-goes.md). How much of a commit's tail would any program have on such machines,
and how is the rest divided between the client's machine, the gateway, moves and peers? One machine cannot answer that, since its noise is injected. 18 servers are the smallest fleet that probably has a slow machine.

## Second question

Do the changes that one machine suggests, for `replicated` commits and for late entries, shorten the tail on those machines? The noise changes within minutes, so the builds alternate, each beside the empty protocol.

## Third question

Do 150 servers keep up with those changes and with the new rule for slow servers, also through the kill of a server? Their slowest shards, servers and clients do not exist among 18.
