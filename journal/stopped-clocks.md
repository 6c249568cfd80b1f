# A replaced server whose clock had stopped

Superseded by [Confirming replies with peers](peer-confirmations.md).

## Who found it, and how it showed

The manual listed it as an assumption, and an independent test of the promises, by a model, showed it on real
processes. The test paused the owner, saved a new value through another server, and resumed the owner with the pause
subtracted from its monotonic clocks, as a hypervisor can do. A read that was sent after the save returned the old
value, in 8 of 8 pauses and in both durability classes.

In the simulator, the replaced server also answered BLOCK_STATUS, acknowledged an empty flush and an unflushed write,
and refused the volume's current token. It did so through a forwarding server on the same paused host too, and gave
stale data to a gateway on that host whose attachment had been ended by force.

## Cause

Every reply that no commit proves relied on the lease or on the peers' grants, and both are measured on the owner's
clock. After a pause that the clock does not count, they look valid for up to 1.5 s more.

## Options

| Option | Result |
|---|---|
| Compare with the wall clock, or another counter | A hypervisor can stop all of them. |
| Ask a gateway or any peer whether the lease is still valid on its clock | It can be on the same host. |
| Witnesses for the `store` class, one of which every takeover must fence | Safe and fast, but the volumes would wait for a witness. That class promises a takeover after the loss of every server. |
| Ask the store after the request has arrived | Chosen for the `store` class. Its takeover contacts nothing else, so no other party is certain to know of it. |
| Ask both peers after the request has arrived | Chosen for the `replicated` class. Its takeover seals one member, and it works in a store outage. |

## Design

`models/stopped-clocks.pml` has no time at all: every lease looks valid for ever, and no taker waits. It has no error
in 157,672 states, and each of its seven weakened variants has one.

- A reply that no commit proves waits for a **confirmation** that starts after its content is determined. For a read
  that is the lookup of its blocks: an earlier start could show a write that the server applied after the takeover, and
  a later one would not overlap the fetches.
- Confirmations are numbered rounds, and all waiting replies of a server share the next one.
- A round with the store is a GET of the log state, or a lease renewal.
- A round with the peers is the existing heartbeat, sent at once, whose value a peer repeats unless its replica is
  sealed. The values increase strictly, so a grant identifies its heartbeat even if the clock stands still.
- No message or record changes, so released peers and gateways need no change.

| Reply | Confirmed | Reason |
|---|---|---|
| Read, block status | yes | The data may be stale. |
| New session or link, refusal, read error, edit without a CAS | yes | The manifest may have been replaced. |
| Unflushed write of a plain connection | yes | The new owner's reads and snapshots would lack it, with no failover after its acknowledgement. |
| Flush of a plain connection | yes, during its commit | It also covers other connections, and its commit may precede the pause. |
| FUA write, edit with a CAS | no | The commit is fenced. |
| Write or flush of a gateway | no | The gateway resends the write, and a flush covers only that gateway's writes. |

## Tests

`crates/sim/tests/fault_cases/stopped_clocks.rs` pauses the owner, a peer and the gateway together. Its seven
`replaced_server_*` tests failed before the fix. Half of the random seeds trust the clock, so that they still test the
lease, and the others stop it in half of their pauses. The mutations are `stopped-clock-trusted`,
`started-round-shared` and `earlier-grant-confirms`.

At first 28 cluster tests failed, most of them because their load read eight blocks one after another and counted
the sum as one stall. With those reads sent together, the limits on failovers and moves hold unchanged. Four tests
limit a reply that now needs a confirmation. They keep their limit with a trusted clock, and allow one confirmation
without it.

## What it costs

- In the `store` class a cached read takes a round trip to the store, plus up to 20 ms. So does an unflushed write of a
  plain connection, which makes a write and a later flush two round trips. A gateway's commits do not change.
- In the `replicated` class they take one or two round trips between servers, or the store's while a peer fails.
- Each new session waits for one, which lengthens a move and a failover.
- A server with waiting replies sends at most 50 GETs a second, so 150 send up to 7,500. A store that answers within
  20 ms gets one GET at a time from each. An idle server sends none.
- `store` volumes stall at the start of a store outage, and no longer up to 1.5 s later.
- `trust_clock` restores the earlier behaviour for machines whose clocks count every pause.

The release `b6486e6` and `d31b6ba`, which also has the other corrections of format version 3, ran alternately three times on an
otherwise idle machine with 32 cores, with the store at 50 ms:

| `scripts/run-benchmark` | `b6486e6` | `d31b6ba` |
|---|---|---|
| `reference --via gateway`, commit p99 ms | 75.8, 75.9, 75.6 | 76.3, 76.2, 76.0 |
| The same, read p50 ms | 0.42, 0.41, 0.38 | 62.1, 61.9, 61.9 |
| `reference`, commit p99 ms | 75.1, 75.7, 75.3 | 146.3, 146.2, 145.0 |
| `reference --durability replicated --volumes 120`, commit p50 ms | 1.46, 1.31, 1.20 | 1.65, 1.56, 1.75 |
| The same, commit p99 ms | 3.57, 2.38, 2.20 | 2.90, 2.56, 3.19 |
| `random-read`, a second | 120,069, 164,118, 180,312 | 510, 508, 505 |
| `random-write`, a second | 91,220, 115,959, 112,004 | 495, 492, 495 |

An independent test of this fix, by a model, got no wrong answer. On a kernel mount of a `store` volume, `cat` of 300 small
files took 18.8 s instead of 1.6 s. The confirmations have not been tested against a store that throttles.

## What still depends on a clock

- The ages of abandoned writes and of snapshot requests are measured on servers' clocks, and omit such a pause.
- A replaced server acknowledges a gateway's unflushed writes until it learns of the takeover. If the attachment was
  ended by force during the pause, they are lost like its other unflushed writes. No flush over them and no read succeeds.
