# Fewer PUTs without dropping the entries' copies

## Problem

The goals are at most 95 PUTs a second for 40 busy `store` volumes, 110 for 160, and 12 for 40 `replicated` ones whose writes reach the store within 0.5 s.
These are single runs of `bench skewed` with the release build before the change, counted over the last 57 of 70 s:

| PUTs a second | `store`, 160 volumes | `replicated`, 40 volumes |
|---|---|---|
| Entries and their copies | 118.4 | About 10, as the remainder |
| Checkpoints: segments, manifests and version records | 17.5 | 4.3 |
| Log states, by their intervals | 2 | About 3.7 |
| Not attributed | 4.4 | |
| Total | 142.3 | 18.4 |

The first guess was that checkpoints cause the growth with the volumes. They add 13 PUTs a second between 40 and 160 volumes. The pacer adds 31: it shortened
the interval to keep entries near 1.25 MiB.

## Changes

| Change | Calculated saving | Cost |
|---|---|---|
| The interval shrinks only above 2.5 MiB | 31 at 160 volumes | A flush at that density waits up to 6 ms longer for a larger entry. |
| A replicated entry is full at 8 instead of 4 MiB, so it waits its whole 250 ms | 2 | Writes reach the store up to 50 ms later. The oldest unstored write was 0.43 s old before. |
| While the set acknowledges every record, the replicated log's state is replaced once in a lease duration, or after 16 MiB | 1 | Replicas and a takeover's tail hold up to 16 MiB more. |
| `replicated` volumes checkpoint after twice the interval | 2; measured 1.9 | A drain or a takeover finds twice as many writes without a checkpoint. |

**The third change was reverted** after an independent review, by a model. The review found no record that the rule missed: a member skips only what the store has acknowledged
first, and the state then followed within 0.5 s. The loss of all three disks is reported in any case. But the rule extended the time in which only the replicas reveal a lost entry from
0.5 to 2 s, had no test or mutation, and by calculation saved nothing above about 130 volumes. The `replicated` figures below include its saving of about one PUT a second.

## Results

Only a debug build on a busy machine was measured, so the goals are not shown. By calculation the rates are about 107 at 160 volumes, and 13 for `replicated`.

| Load | PUTs a second | Remark |
|---|---|---|
| `store`, 40 volumes | 94.3 | 43.4 entries and 1.3 checkpoints a second |
| `store`, 160 volumes | 101 | The server was overloaded: commit p50 258 ms. |
| `replicated`, skewed, beside other work on its cores | 18.4 | Commit p50 25 ms. A member that takes over 20 ms makes entries due at once. |
| `replicated`, even | 14.0 | Commit p50 13 ms |

Both `replicated` runs also had an entry delay of 300 ms, which by calculation reaches 11.7 PUTs a second. But their oldest unstored write was 0.56 and 0.53 s old.
The overload may explain that, but the 0.5 s are a promise, so the delay is 250 ms again.

## Replicas instead of a replicated entry's copy: not built

A copy does two things: it reveals the loss of the last entry, and it repairs any entry until a checkpoint covers it. Replicas do the first already. For the second:

| Option | Why not |
|---|---|
| Omit the copy, and trim the replicas as today | An entry that is lost after the trim is reported, but its writes are gone. |
| Keep the records until the trim point passes them | By calculation 0.3 to 0.6 GB for each log of 40 volumes, on three disks, and four times that at 160. Each change of the set would first have to copy all those entries. |
| Each entry also carries the previous one, and the replicas stand in for the last | It halves the entries' PUTs and keeps the repair. But reads, replay, `check` and cleanup would all need a second way to find a copy. It is the next step if 12 PUTs are too many. |

## Dropping the copies of the class `store`: refuted twice

**Receipts from the peers.** The peers would note each acknowledged entry, which saves 43 of 92 PUTs a second. A receipt has no data, so one lost entry
could no longer be repaired. And if no peer survives with its receipt, that loss is silent again.

**A ring of reused keys.** Each entry would overwrite an existing object by `If-Match`, so that a missing object is always a loss. A model passes only if the store
never does either of two things, and real stores do:

1. A late duplicate of a slot's creation arrives after the store has lost that slot. The slot then looks unused, and a takeover seals before an acknowledged entry.
2. `If-Match` succeeds on a missing key, as in one MinIO release. After the loss of a seal, a paused owner can then acknowledge a flush although it is fenced.

Even without those, one lost entry would be reported but not repaired. Doubling `log_entry_interval` saves as many PUTs and weakens nothing, for up to 23 ms more in each commit.

## Release builds on a quiet machine

Commits `1360de2b` and `6ea3714e` alternated three times, with [the manual's method](../docs/benchmarks.md#commits). The later one also has peer confirmations,
[less CPU time for a commit](cpu-time-of-a-commit.md) and the [scheduler](shard-scheduler.md), so no row isolates one change.

| Load | Commit | PUTs a second for each server | Commit p50, ms | Commit p99, ms | Cores |
|---|---|---|---|---|---|
| `store`, 40 volumes | `1360de2b` | 94, 94, 94 | 70, 65, 66 | 88, 77, 78 | 0.29 to 0.42 |
| | `6ea3714e` | 94, 94, 94 | 66, 65, 65 | 78, 77, 77 | 0.35 to 0.42 |
| `store`, 160 volumes | `1360de2b` | 153, 146, 146 | 73, 65, 65 | 205, 74, 75 | 1.00 to 1.24 |
| | `6ea3714e` | 112, 113, 112 | 70, 69, 69 | 81, 81, 80 | 0.85 to 0.91 |
| `replicated`, 40 volumes | `1360de2b` | 18.5, 18.1, 18.9 | 2.15, 1.99, 1.92 | 7.3, 4.0, 5.4 | 0.75 to 0.89 |
| | `6ea3714e` | 15.1, 14.4, 14.3 | 1.96, 1.88, 1.83 | 9.1, 4.8, 6.5 | 0.65 to 0.77 |

The larger entries of a dense server save a quarter of its PUTs, and cost 4 ms at the median and 6 ms at p99. The `replicated` runs are shorter than that class's checkpoint
period of 60 s, which flatters their PUTs. Their p99 was higher than the earlier commit's in each pair, and their p99.9 was 31 to 37 ms instead of 9 to 27. The cause is not established.
