# A gateway that acknowledges writes from its ring

## Problem

A client sends its flush only after its writes have completed. Through a gateway, a commit therefore takes two round trips to the owner, and one from the owner to its peers.

## Prototype

The commit "Complete a gateway's writes from its ring", which the next commit reverts, completes a write as soon as the ring has it and all earlier ones. The gateway's own reads
no longer overtake such a write. A gateway without a ring, or with a full state directory, is unchanged.

One release build without LTO ran both variants side by side, three times, each on 8 cores of an idle host: `snapdisk bench reference --verify` for 5 measured seconds, three servers, `replicated` volumes and one
connection each. For the delay, a TCP proxy held each direction of all gateway and peer connections for 1 ms, which gave round trips of about 2.8 ms.

| Network | Variant | Commit p50, ms | Commit p99, ms | Read p50, ms |
|---|---|---|---|---|
| loopback, 24 volumes | today | 1.3, 1.2, 1.2 | 2.0, 2.0, 2.1 | 0.8, 0.7, 0.8 |
| | prototype | 1.0, 1.0, 1.0 | 1.9, 1.7, 1.9 | 0.8, 0.7, 0.7 |
| delayed, 9 volumes | today | 8.5, 8.4, 8.6 | 9.9, 9.2, 9.7 | 5.6, 5.6, 5.7 |
| | prototype | 6.1, 5.9, 6.0 | 7.1, 6.7, 6.9 | 5.6, 5.5, 5.7 |

It saves one round trip of three, as expected. PUTs and server cores did not change.

## Why it was not kept

- Two tests fail: `resume_fails_an_unacknowledged_write_to_a_damaged_block` and `failed_write_is_not_replayed_after_a_kill_of_the_gateway_and_the_owner`. A partial write to a damaged block
  is now acknowledged before the owner can refuse it, so it stalls the attachment instead of failing alone.
- A snapshot or a plain reader can miss an acknowledged write that has not reached the owner. The other 180 cluster and unit tests of gateways, clones and snapshots passed, so none of them shows that.
  Many use a gateway without a ring. The simulator and the tests with real processes were not run on the prototype.

To be safe, the owner would have to ask the gateway for its writes before each snapshot and each plain read. A paused or unreachable gateway would then block both, which it does not today.
