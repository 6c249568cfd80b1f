# Membership, failure detection and recovery

## Problem
Servers must find each other and replace a dead one within 3 s, through the store alone. An idle server may make 15
store requests a second in a fleet of 1,000, and a store outage must not look like 1,000 deaths.

All durations below are virtual time from `crates/server/tests/cluster/failover.rs` (store latency 50 ms, lease 1.5 s,
40 loaded volumes), as the range over 20 or 40 seeds. They run until all volumes have served a new connection a durable
write and a read, or, "without clients", until all have an owner.

## Member list
| option | verdict |
|---|---|
| LIST the log states | They are never deleted, so the list grows with every restart. Not built. |
| One CAS object with all members | Joins contend when a fleet restarts. Not built. |
| One object per member, with name and address in the body | A GET per member. Not built. |
| **One empty object per member, with name and address in the key** | One LIST per 1,000 members. |

An entry is created before its incarnation serves, and deleted only after its log is reclaimed. So there is no separate
list of logs to recover, and nobody can serve with a log that no monitor finds. The cost: a dead server stays listed
until its volumes have checkpointed (up to about 40 s), and placement must not wait for it. It therefore waits only
94 ms for the rest of its sample once one server has offered to take volumes.

## Monitors
Each member watches its next three open successors in the ring of log identifiers. Closed ones do not count, so after
a crash of all servers one new server works through the whole ring. Monitors, forwarders and routed requests share one
watch per log.

The lease is counted from the read that first sees a renewal, so the delay of that read adds to the takeover.

| polling | idle requests/s (4 and 100 servers alike) | kill | kill, without clients | pause | store cut off |
|---|---|---|---|---|---|
| sleep 500 ms between reads | 7.9 | 1.73 to 2.56 s | 1.62 to 2.65 s | 1.79 to 2.66 s | 2.58 to 3.02 s |
| **read every 475 ms, and after 167 ms if nothing changed** | 9.4 | 1.79 to 2.34 s | 1.70 to 2.22 s | 1.79 to 2.41 s | 2.52 to 2.98 s |

The second rule locks onto the phase of the renewals. With real processes on a busy machine, and the reference load
forwarded to the victim, the longest stall was 2.06 s after SIGKILL and 2.52 s after SIGSTOP (one run each).

## Store outages
The first plan counted only time under the monitor's own lease. That leaves two races. In an outage of 1 to 2 s the monitor's
lease can outlast its peer's, and after a longer one the first server to renew starts the clock on the others. So a
monitor also pings the silent server. If that answers, it gets one more renewal interval, or 10 s if the monitor has
itself seen a slow read or lost its lease. This is why a server that is cut off from the store alone takes 0.5 s longer
than a dead one. 24 outages (hangs, errors, throttling, failing PUTs; 0.7 to 35 s) on each of 40 seeds fenced nobody.

A server without the store cannot learn that it was replaced, and its clients would wait for as long as that lasts. Its
monitors tell it by a peer call, which the first plan did not have.

## Eviction
A monitor that has had no answer for 750 ms asks the other two to ping too, and two votes revoke the log. One vote never
does, so an isolated server evicts nobody, and a cluster of two never evicts. It takes 4.10 to 4.59 s (4.29 to 4.94 s with
a 1 s timeout and the first polling rule).

With 150 servers, two votes were not enough: the evicting server must also reach a third of the members
([fleet.md](fleet.md#a-minority-evicted-healthy-servers)). That sample now also votes, and an evicted server closes its own
log ([fleet.md](fleet.md#shorter-takeovers)).

A revocation restarts the wait for the lease, so it would slow down the takeover of a dead server, which is unreachable
too. The monitor therefore revokes only if the log was renewed during the vote. The first version compared only the
state's version, and took another monitor's `sealing` for a renewal.

## Known gap
Recovery finds volumes in the last renewal's list and in the log's records. A volume that was acquired after that
renewal, and has no record, has nothing to recover, but its manifest names the dead server until somebody uses it.
Listing it before the acquisition would add a round trip to every move.
