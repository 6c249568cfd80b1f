# Takeover without the lease wait

Superseded by [Confirming replies with peers](peer-confirmations.md).

## Problem

Every crash stalled its attached volumes for 1.9 to 2.8 s, of which 1.6 s was the wait for the lease. A replicated
volume added nine round trips, and once took 3.4 s. The seal and the manifest CAS fence all commits, so the wait
only stops stale replies. An attached volume has one writer, its gateway, which has one link.

A refused connection is evidence of an exit, but no proof: a firewall or a reused address gives it for a
running server. So the protocol must be safe if any log is closed at any time.

## Options

Only the rows in bold were built.

| Question | Option | Verdict |
|---|---|---|
| The wait | A shorter lease | 0.3 s needs ten PUTs a second, and one slow PUT would stall every volume. |
| | A supervising process that proves the exit | It dies with its container or unit, and is a second process to deploy. |
| | **Close the log at once, and record the rest of the lease in it** | Each acquisition decides whether it must wait. |
| Plain readers | Read the log state for each read | Adds 50 ms to a cached read. |
| | **Record in the manifest that there are none** | One CAS when the first one connects. |
| A gateway that returns to the old owner | Let the gateway remember the epoch | Gateways of 0.1.0 do not, and a resumed one would have to persist it. |
| | Read the log state for each link | The first plan. It adds a round trip to every move and failover. |
| | **The same, but each epoch starts without exclusivity** | The first link needs no read. A background CAS follows it. |
| Grants | A member answers a seal once its grant has expired, as before | Up to 1.05 s. |
| | **A complete replica reports the rest of its grant** | Restarted members still wait. |
| Detection | Ping more often | Costs idle CPU, and still averages half a period. |
| | **An idle connection, which the kernel closes** | |

The background CAS costs one PUT for each attach, move and failover. A crash within that round trip waits for the lease.

## What relied on the lease

The first list had plain reads, refusals and superseded releases. Reading each use of the lease and of `Closed` added:

- **A gateway can return to the old owner**, which still confirms itself. That owner lacks writes that the gateway has
  freed, which is a fatal error. Or it acknowledges new ones after the new owner has finished the replay, and a snapshot lacks them.
- **The repair of a damaged manifest or log state** would undo the takeover. If the log state is the damaged one, a seal shows the takeover.
- **A read error**: the new owner can collect a segment that the old one still reads.
- **A fork of an unchanged head** reuses its hidden snapshot, so it has no CAS that could fail.
- **A forced detach** must wait on any later owner too, since a planned move takes less than a lease. So the manifest carries the time.
- **A replicated log can be created after the close.** Its monitors look again after the lease, and a log is reclaimed only then.

## Evidence

A monitor needs the same evidence from one other server, and a voter without it vetoes. Two others would exclude clusters
of three. Only a monitor that has been connected to that incarnation may act, so a lasting firewall fences one incarnation
and not each new one; eviction, with its backoff, handles the later ones. A backoff by name would slow down the second crash
of a crash loop. A server that shuts down now keeps its listener until its log is closed.

## Checks

`scripts/check-models` searches 21,637,754 states without an error, and each of 14 weakened variants violates an
assertion. It takes 4 min 21 s on a busy core, so CI does not run it. The first version, with explicit renewals and two writes, was
stopped after 20 million states. The model has one volume and no clock drift, and takes the seal for granted.

The simulator refuses connections to running servers at random. Directed rounds also hold the owner's renewals, so
that it keeps its lease, and then give it one of eleven chances to reply (`crates/sim/mutations/early-takeover.toml`).
Only directed tests cover the end of an attachment without an owner, and a damaged log state after an early close.
The same holds for the wait before a change of an unrecoverable volume, and for a replicated log that is created after the close.

At first any checkpoint between two links ended the exclusivity. That was safe, but made some takeovers wait.

### Overload

`BUSY_PROCESS_COUNT=N VOLUMES_PER_SERVER=4 LOAD_SECONDS=2 FAULT_SECONDS=20 scripts/run-failover-benchmark overload`, at
4f1d58a, with the first server on one core of a busy host; one run each:

| Busy loops | Exits detected | Takeovers | Longest stall |
|---|---|---|---|
| 30 | 0 | none | 0.87 s |
| 200 | 0 | none | 1.44 s |
| 800 | 0 | one eviction, by the existing rule for unanswered pings | 8.4 s |

## Round trips

| | `store` | `replicated`, at the same time |
|---|---|---|
| 1 | Read the log state | |
| 2 | CAS to `Sealing`, and list | Read the replicated log's state |
| 3 | Seal | Revoke, and list |
| 4 | CAS to `Closed` | Seal, and upload the tail |
| 5 | Read the manifest | CAS to `Closed` |
| 6 | List the entries | Read that state |
| 7 | Read the indexes | List the entries |
| 8 | Manifest CAS | Read the indexes |
| 9 | The entry of the waiting flush | Manifest CAS |

A gap among the last entries, a lost CAS, a poll of a server that did not close the log, and a cold read each add one or more.
The replicated class had nine more than `store` before its manifest CAS, and has one. A new owner without a replicated
log first creates it, and commits through the store until it has a set.

Two more could go, and were not tried. The first read could be replaced by the last polled state, but a stale one costs two
round trips instead of none, and it is stale for part of each renewal interval. The second listing could be replaced by sizes in the
closed state, but the first one then has to cover the whole log.

## Stalls

```sh
STORE_CORES=6-7 CLIENT_CORES=0-7 LOAD_SECONDS=18 FAULT_SECONDS=4 \
    scripts/run-failover-benchmark kill --durability replicated --keep
```

Three servers, 120 gateways with the reference load and a 50 ms store shared one otherwise idle virtual machine with 8
cores (AMD EPYC). The first two columns were timed alternately. Every read was correct. The longest stall, in seconds:

| Fault | Class | d1e017c | dfa6dd0 | f08d8bd with the prefetch of 1346a50 |
|---|---|---|---|---|
| `kill` | `store` | 1.93, 2.43, 1.87 | 0.72, 0.63, 0.69 | 0.58, 0.64, 0.57 |
| `kill` | `replicated` | 2.74, 2.26, 2.48 | 0.78, 0.76, 0.81 | 0.72, 0.71, 0.71 |
| `pause` | `store` | 1.91, 2.30, 1.86 | 1.93, 1.93, 1.97 | |
| `pause` | `replicated` | 2.38, 2.19, 2.48 | 2.05, 1.95, 1.97 | |

At dfa6dd0 the longest stall was a cold read, 0.10 to 0.13 s longer than any commit. So the new owner now fetches the upper map
pages while it reads the log. Alternating with the last column, dfa6dd0 took 0.78, 0.77 and 0.78 s for `replicated`.
Separate machines were not measured.

In virtual time (`crates/server/tests/cluster/early_takeover.rs` with 40 volumes, 3 and 8 servers, 4 seeds each), before
the last two round trips of the replicated class were overlapped:

| Class | Killed | Paused |
|---|---|---|
| `store` | 0.43 to 0.50 s | 1.66 to 2.03 s |
| `replicated` | 0.57 to 0.64 s | 1.81 to 2.29 s |

A killed process keeps its sockets until its last thread has left the kernel. On a host whose disk other programs
saturated, a server with replicas refused connections only 0.43 s after SIGKILL. Three such runs stalled for 0.84, 1.00 and 2.39 s;
in the last no exit was detected, and the lease expired first. A pending fsync is the likely cause, but was not traced.
