# A replaced server whose clock had stopped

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

`crates/sim/tests/fault_cases/stopped_clocks.rs` shows the bug.
