# The promise checker

## Problem
The simulator, the end-to-end tests and `snapdisk bench` all have to decide whether a read is
allowed by the [promises](../docs/promises.md). One checker should serve all three: strict enough for byte-granular races with
snapshots and crashes, and cheap enough to check every read at 150,000 requests a second.

## Options
The first three were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| A linearizability search for each block | Exponential in the concurrent writes. A Zipf load has a hot block, and writes with unknown outcomes stay concurrent for ever. |
| A version counter for each block | Needs writes to one block never to overlap in time, and cannot express partial blocks. It misses the read-modify-write race. |
| Record everything and check afterwards | Memory grows with the run, and a failure is reported long after its cause. |
| **Candidate lists, checked online** | Chosen. |

A range map holds, for each byte range, the writes that a read may still return. A saved write
removes its predecessors once no older read is outstanding. A read must match a candidate that no
write which it had to see has replaced. Reads also add evidence: that a write was applied, that one
of two concurrent writes won, or that a write was lost.

## Crashes without crash times
Telling the checker when each failover happened does not work: after a pause or a partition, the
test does not know whether one happened. Allowing any unsaved write to vanish once faults start is
too weak, because it accepts a flush over a lost write, which is the fault that tokens and gateways
exist to prevent.

Each write therefore belongs to a *cache*: its export token or its attachment. A read through the
same cache must always see it. A read through another one may miss it, and that marks the write as
lost. From then on it must not reappear, and no flush or write may succeed on that cache. The test
only says whether failovers are possible at all, so planned moves are held to losing nothing.

## Snapshots
A snapshot is a copy of the candidate lists, plus the writes that start before it finishes. Each
read narrows the candidates to those that match, which makes it immutable. A fork's base and a
restore are candidates that refer to the snapshot, so a snapshot and all of its forks must agree.

## Cost
The candidate lists were first kept in `rangemap`, which replaces a value with several tree searches;
B-tree code was the largest item in a profile of random writes. A partition that is edited in place
lowered the whole generator's user time for 500,000 random 4 KiB writes to `nbdkit null` (one worker
thread, three alternating runs, on a host with twice as many runnable threads as cores):

| Structure | User time (s) | System time (s) |
|---|---|---|
| `rangemap` | 3.41, 3.35, 3.42 | 1.19, 1.25, 1.18 |
| in-place partition | 2.61, 2.67, 2.53 | 1.18, 1.08, 1.30 |

The history takes about 250 bytes for each scattered block that holds data (256 MiB of RSS after
1,000,000 random writes to 20 GiB). Overwrites add nothing once they are saved.

## Unsaved writes
Any unsaved write can come back after a crash, so none may be forgotten. Each read visited all of them, and each
unaligned write split a piece and copied its list. Simulator seeds that never flush took up to 644 s.

| Option | Result |
|---|---|
| Search the list from the newest write | 39 s to 18 s for one seed. Still quadratic. |
| A rare flush in every seed | Hid the cost, and lost the seeds that never flush. Reverted. |
| Stop the search at the first write that the read must see | Not built. It does not help a reader with another token, and the pieces still multiply. |
| Move archived versions back for good when a read needs them | Not built. The next write archives them as one flat list, which grows again. |
| **An archive entry for each write, read into a temporary copy** | Chosen. |

Once a piece has more than 8 versions, an acknowledged write moves its predecessors into an entry of its own, and
the pieces beneath it merge. A read visits the entry only if it may have missed the write and its data does not settle
the question: 8 bytes identify a write, and for zeros the search stops at the second candidate. A rejected block is
evaluated again with the whole archive. An entry is removed once its write is saved.

Seeds 0 to 599 with the never-flushing ones restored, one run each on a loaded machine, have the same trace hashes
before and after. Seed 99 fell from 37 s to under 2 s, and the mean from 0.33 s to 0.26 s.

A test gives random histories with wrong replies to a checker that archives and to one that does not. Its first
30,000 histories had two violations that only the second one reported:
- A write counted as visible only if nothing else matched, not even a stale version, so the verdict depended on
  when stale versions were pruned. Stale matches no longer count.
- A read proved that a candidate was overwritten by a write that was already archived. That entry is now visited.

In 60,000 histories since, the archive hid no violation and rejected no correct history. It reported 237
violations earlier, or alone; all of those histories had a wrong reply.

## What went wrong
- Each sector began with its write's tag in plain text. The repeated tag made "incompressible"
  blocks compress, which a test found. Three Feistel rounds hide it and keep it decodable.
- Zipf ranks were scattered by multiplying with the prime 2^61 - 1. Modulo a power of two that is
  -1, so the hot blocks were adjacent at the end of the volume, where their writes were cut short.
  A test of the mean commit size found it.

## A known false alarm
A read after a crash that shows one of two concurrent writes records the other as overwritten, although it may have
been lost. A read from before the crash whose reply arrives later, with that other write, is then rejected. The random
histories above found this, and now fail such reads at the crash. No simulator seed has met it.

## Not checked
The order of writes to different blocks (the promises are per block), and progress.
