# A store outage stalls a volume that has just moved to a server without a replica set

**Found by** a model, in the diagnosis of `fleet_of_150_servers_survives_each_failure_with_replicated_volumes` at `3c532160`. A commit
stalled for 29.9 s in an outage of 30 s, against a limit of 1.

That outage follows a rolling restart, so rebalancing still moves volumes, also to servers that have none. One of four runs with 10 to 16
servers stalled one volume for 30.0 s. That volume had no owner during the outage, which is the
[known case of a sent release](commit-stalls-in-store-outages.md#still-open).

**A second cause.** A server forms its set only once it owns a `replicated` volume, and needs the store for that. With three servers
and a store latency of 50 ms, an outage was started at each step of 50 ms in a move:

| Target | Starts that stall the volume, in ms since the start of the move |
|---|---|
| Has a set | 275, 325 |
| Has no set | 275, 325, and with the volume acquired but no set, 375, 425 |

**Not established:** whether the large run had one of these two causes, and which. Its output names no volume, and it was not repeated.

**Fix of the second cause.** The target forms its set while it warms its cache, before the owner releases the volume. It waits only for the
first attempt, so a cluster that can form no set delays no move. A set without a volume ends after 10 s, so a longer checkpoint still leaves the gap.

**Test.** `commits_continue_if_an_outage_follows_a_move_to_a_server_without_a_set`.
