# The handover of an attachment

**Problem.** In a live migration, both hosts have the disk open. QEMU's destination opens it at its start and reads it. The source flushes and inactivates
its disk, and can still continue afterwards, since a migration can be cancelled until the destination runs. A second `attach` was refused, and `--force` ends the first
one uncleanly. The goal was a stall of at most 0.3 s on a store with 50 ms latency. No NBD request marks the switchover.

## When the handover happens

These options were compared on paper.

| Trigger | Result |
|---|---|
| The start of the incoming gateway | The source still runs for minutes. |
| Its first read or flush | QEMU reads while it opens the disk, and a write-back of a kernel device flushes, so a cancelled migration would take the source's disk. |
| Only the source's detach | The orchestrator's delay becomes the guest's stall. |
| Each write of either side, back and forth | It would hide a guest that runs twice, and corrupt its filesystem. |
| **Its first write, or the source's clean detach** | Chosen. The second trigger is needed since a guest may not write before its source is stopped. |

## What the cluster stores

The first design recorded the incoming gateway in the manifest. That record would need an expiry, a rule for its replacement, and a CAS for each cancelled migration,
and a dead one would inherit the attachment. Instead the gateway remembers its source, and the CAS checks that nothing else has followed that attachment.
The price: for about two round trips after the source's detach, or longer if the incoming gateway is cut off, another client can take the volume. The incoming gateway then fails, without an acknowledged write.

## Whether the source takes part

The first guess was that the source must drain its retained writes. It need not: it acknowledges a write only after an owner has applied it. So an owner without a
pending replay has all of them, and a replaced owner fails its CAS. The handover therefore works with a source that is dead, paused or of the previous release.
If the source and the owner both die before the first write, nobody can prove that the source had flushed, so the incoming gateway waits for a resume.

Each gateway has its own attachment, numbers and hash chain. Continuing the source's numbers would have made the two look like clones.

A later owner serves the source without fencing the earlier owner's peers. So those peers cannot confirm an incoming gateway's reads, which cost a round trip to the store until the handover.

## The stall

An attach commits with a checkpoint, whose time grows with up to 30 s of dirty blocks. A handover only needs the source's writes to be durable in the log, since a replay already
ignores the numbers of another attachment. It falls back to a checkpoint if the source keeps writing, because a wait for the log under the manifest lock would block a release during a shard's outage.

Time of the first write, on `snapdisk dev` with its 50 ms store and a debug build, for 8 handovers each. The source had written random 4 KiB blocks and had flushed.

| Class | Writes before each handover | Minimum | Median | Maximum |
|---|---|---|---|---|
| `store` | 200 | 156 ms | 164 ms | 168 ms |
| `store` | 8,000 | 160 ms | 165 ms | 192 ms |
| `replicated` | 200 | 106 ms | 112 ms | 120 ms |

In virtual time it is 152 ms, and 202 ms with unflushed writes. The floor is the CAS's one round trip. The others are the manifest's version record and, without a replica set, the confirmation of the new link.
Both remain, since the goal is met with the ordinary paths. A checkpoint in progress holds the manifest lock, and adds its remaining time.

## How a gateway learns why its attachment has ended

A new refusal would make a gateway of the previous release retry until its stall timeout. So servers still report only the end, and the gateway reads `clean_ends` from the manifest.
If the write number and hash there are its own, a source exits with code 0. The same record fixed another bug: a gateway that was killed during its detach, or lost the answer, could not tell
that detach from a clone's, and changed its export name. The lookup delays the EIO after a forced detach by one call, and by at most 3 s.

## Not done

A write that waits in an incoming gateway during an outage still takes the volume afterwards, even if an operator has meanwhile continued the source. A comparison of the write's age with the source's last write
would catch most such cases, but it would rest on two clocks and on the delay of the call. The manual says not to continue the source once the destination has run.
