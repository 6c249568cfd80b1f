# Replica sets, and changing a volume's class

## The first version that worked end to end

Commit `a362e85`, with real processes, a store latency of 50 ms, the test profile, and one run each on a
machine that compilers were saturating. The figures are upper bounds.

| Measurement | `store` | `replicated` |
|---|---|---|
| 50 serial SQLite WAL commits on a kernel mount in the test guest, process start included (`attach::replicated`) | 6.51 s | 0.80 s |
| The same while the store refuses log entries | | 0.84 s |
| The same with two servers, so without a set | | 6.22 s |
| `bench reference`, 3 volumes of each class for 3 s, all processes on one core: commit p50, p99 | 52.9, 56.6 ms | 3.3, 10.7 ms |

## Choosing peers

The choice must cost the same in any fleet, span three failure domains, and load all servers evenly. A
member's key holds neither its domain nor its load, and 0.1.0 parses that key, so the owner asks.

| Option | Outcome |
|---|---|
| The next two ring members | Not built. Even only if neighbours have different domains, and a new server gets no replica until sets change. |
| The least loaded of a random sample | Not built. Owners that choose at once, as after a fleet's start, all see zero and so choose at random. |
| Eight ring successors and eight random members; loads below two count as equal, and ring order breaks ties | Used first. 12 simulated servers that choose at once hold exactly 2 replicas each. After 8 more join one by one, the loads are 0 to 3. |
| The same, and about every 30 s an owner replaces peers above the mean if a sample has better ones | Replaced. 180 s later all 20 hold exactly 2, in each of 4 seeds. But that test had current member lists: eight servers that started together on separate machines held 1 to 3 for at least 35 s. |
| Each server has two slots, for which its closest ring predecessors have priority; a search about once a second | Exact within 2.9 s with distinct domains. Three shared domains took 4.6 to 14 s. Six stopped at loads of 0 to 3, since only the owner without priority could leave an overloaded server. |
| The next two ring members that take replicas, if the eight successors have distinct domains; otherwise by load; the same search | Chosen, with a LIST of the members before the first set. An owner whose peers are its successors and not overloaded does not search. |

Virtual time, from `cargo nextest run -p snapdisk-server --no-capture replica_sets::load`. Servers start within 1 s and get their
volumes within 0.3 s. The last column is the time until the last change, over 4 seeds (one for 150 servers).

| Scenario | Search every 30 s: uneven servers after 7 s, one seed | Chosen |
|---|---|---|
| 8 servers start | 6, with loads of 0 to 4 | exact after 0.2 s |
| 150 servers start | 105, with loads from 0 to at least 8 | exact after 0.2 s |
| One of 8 or 150 is killed | not run | exact after 0.2 to 0.3 s, with 2 changes |
| It restarts | not run | exact after 0.2 to 2.4 s, with 2 changes of other sets |
| Rolling restart of 8 | loads of 1 to 5 | exact after 1.2 to 2.2 s |
| 24 servers in 3 domains start | | exact after 1.1 to 1.2 s |
| 24 servers in 6 domains start | | stable after 0.2 to 1.2 s; in 3 seeds, one server keeps 1 and another 3 |

The last case needs two owners to change together, which was not built. Without the LIST, the option with slots took
2.2 to 2.9 s after a start, and 247 sets for 150 servers; with it, the chosen one takes 150.

An incarnation that has failed in a set is chosen last for a minute, and not excluded: in a cluster of three it
is the only candidate.

## Placing volumes

Whether a server can form a set depends on its own disk, and on the cluster having three failure domains with disks.
The second is the same for all servers, so placement needs one bit, which the load query already returned. A sample
of 3 without such a server is followed by one of 16. If that has none either, the volume goes where it would have
gone, and each round of rebalancing samples again. `volume set` and an explicit `move` leave the correction to
rebalancing too. Listing the directories in the member keys would be exact, but 0.1.0 parses those keys.

## Leaving

An owner polls its two peers' status twice a second and replaces one that drains. A notification would
be faster, but would need its own retries. The leaving server waits until it has *discarded* its
replicas, not until their streams have closed: only a discard proves that no log state names them,
and it also covers a takeover that still has to seal one. The wait ends after 10 s, and `drain` then fails.

An idle replicated log clears its set instead of closing. Its identifier derives from the incarnation's,
so a closed one could not be opened again.

## Changing the class

Storing the class first and moving the volume afterwards would let a crash between the two leave a
volume that shows `store` and commits to replicas. So the edit is part of the release's CAS, and the same
server acquires the volume again. Connections follow that as they follow a move.

No server ignores a class. Release 0.1.0 refuses unknown request fields, so the client omits an unset
`durability` instead of sending null. A newer server refuses `replicated` until format version 2 is
active. That refusal was first the retryable `unavailable`, which a client repeats for a minute; it now
reads the cluster record again, and is final.
