# Commits waited for the slowest peer

A `replicated` commit needed the fsyncs of the owner and of both peers. One server that stopped for 300 ms of each second raised the
p99 of its two neighbours from 2.8 to 75 ms, the latency of their fallback to the store. It stayed in their sets, since only a stall of 1 s
counted as a failure. Two designs were built, and they can be combined.

## Replacing an outlier

| Signal | Outcome |
|---|---|
| A peer's latency for each record | Not built. It also rises if the owner is slow. A stalled peer reduces the number of records, so its stalls are a small share of them. |
| The time between the first peer's acknowledgement and this one's | Not built. A pause of the owner between the two would count against the second peer. |
| Every 5 ms, whether a peer lacks a record that another had acknowledged 5 ms earlier | Failed for one plain client and stalls of 30 ms: no replacement in 150 s of virtual time. The client's write waited for a confirmation, so no record was in flight during a stall. |
| The same, for records and for the heartbeats of confirmations | Chosen. A sample that is more than 5 ms late is dropped, and an idle log takes none. |

A change of the set sends commits through the store for a few round trips, so needless changes would raise the p99 themselves. Hence a peer's
longest stall does not count, it must lag four times as often as another peer, and the time between replacements doubles. The earlier avoidance of 60 s
would have brought 2 s of delays in each minute, so a slow server is avoided for 10 minutes. The search for its replacement does not query it,
since that query would wait for its next stall to end.

`stalls_of_all_servers_cause_few_set_changes` stalls six owners independently for 60 s of virtual time. Stalls of 20 ms about once a second
cause no replacement, nor do stalls of 30 ms for 30% of the time. Stalls of 300 ms for 30% of the time cause 18, which only the backoff limits.

Each owner learns for itself. Where servers share failure domains, a slow server's free slots attract other owners, each of which then
leaves it again. That was not measured, and would need the server to report its own stalls.

## The owner and any two of three peers

This design is the commit "Commit on the owner and any two of three peers", which the next commit reverts. The files below are that commit's.

`models/quorum-commits.pml` has the rules, and 13 weakened variants that each fail. Three of them are the rules of a set of three, applied
unchanged to four: one complete copy, two restarted copies, and a loss only if no copy is left. So `log/src/quorums.rs` applies the old rules to each quorum
instead, and a set of three is the case of one quorum.

A peer whose window is full gets its records later, from the backlog. Dropping it instead would change the set whenever bulk writes outran the
slowest peer. If those records are evicted, it waits until they are stored.

## Measurements

Six servers with 12 volumes each, through gateways, at 20 commits a second for each volume. The release build ran on an otherwise idle
32-core AMD EPYC machine, with four cores for the six servers, replicas on tmpfs, and a store latency of 50 ms. The two settings alternated
three times, and both replace outliers. A run has 5 s without faults, 15 s of random stalls, and 10 s of one pattern; the first two phases
have 12 samples. Times are commit p99 in ms, unless stated.

| Scenario | Two peers | Three peers |
|---|---|---|
| No fault | 2.3 to 5.4 | 2.1 to 2.8 |
| No fault: p50; read p99 | 1.2 to 1.4; 1.5 to 3.9 | 1.2 to 1.4; 1.4 to 1.8 |
| No fault: cores of all servers; PUTs a second | 1.31 to 1.52; 74 to 77 | 1.54 to 1.65; 73 to 77 |
| Every server stops for 20 ms about once a second | 19.6 to 20.6 | 12.1 to 16.3 |
| One stops for 30 of 100 ms: the others' volumes after 3 s | 3.4, 3.1, 2.7 | 2.4, 2.3, 2.7 |
| For 300 of 1,000 ms | 5.2, 2.5, 2.3 | 2.5, 2.3, 2.9 |
| For 1,200 of 2,000 ms | 5.7, 2.4, 2.5 | 2.4, 2.4, **54** |
| The same three patterns, all 10 s | 14 to 72 | 3.3 to 11, and once 60 |
| One is paused for 8 s: the others' longest commit | 146, 96, 90 | 75, 109, 113 |

The first run with two peers was noisy throughout, with 4.1 to 5.4 ms without a fault. The run with 54 ms had seven changes of sets instead
of three; its cause was not found. With three peers, the commits during a change of the set are the only slow ones that a single slow peer causes.

Not measured: replica traffic is three streams instead of two, by construction. A takeover waits if the owner and any two peers are lost,
which is three combinations instead of one. For 15 random servers of 150, a calculation gives 28% instead of 11% that some set waits.

## Decision

Replacement is always on: it suffices for one slow server, and costs no traffic. Only a third peer helps against short stalls of all servers,
by about 6 of 20 ms. The owner's own stalls cause about 11 ms of the rest. It costs about 13% more processor time, and blocks more often after the loss of
many servers. So the commit offers it as `replica_peers = 3`, with a default of 2.

It is reverted, since its verification is incomplete. The model, its tests of commits and takeovers, and the simulator's seeds 0..400 pass. But
`replica_set_gets_a_third_peer_only_after_the_activation` finds three peers while a server of format 3 is a member, probably because the test
creates its volume through the harness's own store, which writes version 4, and a server that reads such a record adopts that version. That is not confirmed. Those seeds detect eight of its nine mutations, but not `three-peers-commit-without-owner`.
The fleet tests and the fault test have not run with three peers. Settle those before the commit is applied again.
