# Fixes that were withdrawn after failing tests

`c991cba` passed all tests. With the following commits up to `b9b88ea`, three tests failed, so the code returned to
`c991cba`. No limit was changed. `1bc0a28` restored all of them; the failures and objections below have since had their own entries.

| Commits | Content |
|---|---|
| `b652611` | Late duplicates of requests, lost manifests and pins, and the age of snapshot requests |
| `1005c64` to `643afd4` | Drained and outdated servers acquire no volumes |
| `3d85df9` to `813d6b2` | The gateway's read-ahead, socket records, memory and broken paths |
| Up to `37d6ec7` | The cluster record, wrong dates, start-up records, unauthenticated connections and long calls |
| Up to `c04ed3b` | Stale partitions, write-back and loop mounts of devices |
| Up to `291af7a` | `replicated` commits in store outages, and orphaned replicas |
| Up to `6c0aef5` | The loss of many neighbours in the ring |

## The failures at `b9b88ea`
- `replicated_volumes_leave_a_silent_owner`: 2.51 s against 2.5, since `b652611`. Not diagnosed.
- `cost_per_server_does_not_grow_with_the_cluster`: 15.15 requests a second against 15. Not diagnosed.
- Seeds 109, 355, 577 and 2532: a fork or snapshot is refused where the workload permits no refusal.
- Seed 2156: a wrong read, after a plain client's timeout in a pause that stopped a server's clock. It may be the open
  case of [abandoned writes](limits-of-abandoned-writes.md), which other seeds could then reach at `c991cba` too.

## What independent tests of those commits found, by a model
- `b652611`: one manifest with failing GETs blocks the GC of other volumes. Snapshots are refused about 1.3 s after a killed
  owner's restart. A retried snapshot can lack its copy. Three changed tests are weaker: `sim/src/workload/capture.rs`,
  `shorter_lease_of_a_later_owner_refuses_no_request` and `life_cycle/check.rs`.
- `1005c64`: a restart abandons the rewrite of idle manifests.
- `8abfe67`: a store outage of over 60 s closes healthy connections of a gateway's socket.

## Neighbours in the ring
With 150 servers at `b0654ad`, losing 15 stalled `store` commits for 3.5 s, and the following partition of 5 for 11.2 s.
One closed log's successors were all absent, so its volumes went to random servers, and 106 of them timed out on its shard.
Three partitioned servers were never evicted, probably because closed logs used up their monitors' limit of 16.
With the fix, losing 20 neighbours of 40 stalled for 2.8 s instead of 3.7 s.
With 150 servers the partition then stalled for 3.7 s, but the loss of 15 for 3.2 s, which still fails. Untried: a gateway
could ask the next server after 60 ms without a greeting, instead of 500 ms.

## Open objections to the fixes that remain
These are from independent tests and readings, by a model.

- A `replicated` volume lost its last FUA write in 1 of 11 rounds that killed all three servers and deleted the last two entries.
  Replicas may trim an entry as soon as the next one proves it.
- A bucket is falsely taken for a copy if its marker's time changes: the upgraded emulator reports 0 for earlier objects, and a rewrite with equal bytes has that effect too.
- The argument on abandoned writes does not cover Linux, whose cookies are device-wide, or an owner's stopped clock, which is untried.
- Weaker tests: the fault test's resend of a snapshot skips a check of the token, and the simulator accepts version 0 on any key that was ever damaged.
  `peers_stop_their_grants_if_both_states_of_the_owner_are_damaged` needs `declare-lost`. The three tests of stalled volumes have lighter loads than
  the scenarios that they replaced, which pass. `concurrent_creations_and_checks_have_bounded_memory` passes if no call completes.
