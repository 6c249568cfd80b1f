# Progress of background work

## Lost wake-ups

A volume that committed 768 KiB in a loop stalled for seconds, with no fault. The log writer raised the volume's
logged bytes past the checkpoint threshold and woke nobody. Writes wake the checkpoint task only when they change
its condition, which was already true, so they ran into the dirty limit and waited for the 30 s timer.

A reading of every `Watch` and `Notify` found two more:

| Change | Timer that hid it | Fix |
|---|---|---|
| A gateway opens a session. | The end of its replay usually woke the expiry task. A longer replay lost the attachment. | The opening wakes it. |
| A write waits for buffer space that unflushed writes of another volume or connection hold. | Write-back, 250 ms | The buffer publishes which volumes block a request, and their write-back starts at once. |

Flushing each write while any request waits was rejected without a measurement: it would split the batches of a
bulk writer with several connections. The early write-back waits for the flushes in progress instead.

## The limit on latency

The simulator allowed 60 s for a request without faults. The limit is now in round trips, so that a seed with a
store of 1 ms exposes a timer of 250 ms. In about 160 fault-free seeds, the slowest request of most took fewer than
10 round trips. The outliers were:

| Round trips | Cause | Outcome |
|---|---|---|
| 371 | A gateway backed off after each short link, also after a planned move. | Fixed: it backs off only if the owner is unchanged. |
| 123 | Probably the store client's backoff after injected errors, on a store of 1 ms | Such seeds get 1 s more. |
| 88 | Seven moves during one request | The limit is per owner. |

The limit is 100. In about 880 fault-free seeds, the three slowest requests used 51 to 75% of it. The two that were
examined had a read budget of one request and the deepest maps, where a full queue needs more than 100, so
those seeds get 400. The first lost wake-up is detected by 2 of seeds 0 to 2,999, and that of the buffer by seed 7,184.

## Dead members

A dead server stays in the member list while a volume needs its log, and kept its share of the idle volumes.

| Option | Verdict |
|---|---|
| Read each member's log state in each scan | 1,000 GETs at 1.25 a second |
| A marker object beside a closed member | Needs a format change, and misses a server that cannot reach the store |
| Ask the members that outrank this server for a volume | Chosen. It needs no store request, and is skipped once a member that is known to be available outranks it. |

A server that counted only its own overdue volumes would not have reported this, so each scan also samples one
volume of another share.

## Loops over volumes

A manifest write cannot be given up, so one volume could hold a loop for ever. A timeout would cancel long
compactions, which would then never finish. Instead each volume's work is a task that gives up its slot after a
timeout and continues.

## The limit of snapshots

Expiring before creating is not enough: a snapshot expires only once a newer one exists. So background work has
twice the users' limit.

## Checkpoint slots

Eight hung manifest writes occupied all slots for background checkpoints. A checkpoint now gives up its slot after
10 s and continues. Releasing the slot just before the manifest write would miss a hung upload or commit lock.

## Compaction that does not converge

With a sparse threshold of 0.95 and no minimum gain, seed 811 rewrote an idle volume's snapshots about every 12 s,
and `check` gave up after 10 attempts. Tasks of one segment had the same effect. From the code: a rewrite replaces
the map pages of every later root, which makes the segments of the previous rewrite sparse.

| Option | Verdict |
|---|---|
| Separate segments for pages | Not built: moving a page still replaces its ancestors in other segments. |
| Stop when the dead bytes do not fall | Not built: a failed or deferred compaction would not be retried. |
| Exclude compaction's output until the content changes | Chosen. Each older segment is emptied at most once. |

The bound was first in the collecting server's memory, so a collection by another server compacted the volume again. It is now
[in the manifest](background-work-follows-change.md).

## Idle release during a long compaction
Seeds 2012139 and 2020153 (at 9f2df51) had no release within 100 s. Both volumes were being compacted, which counts as use: with one
to three segments in a task and two blocks in a step, each task rewrote all snapshots, in up to 36 s. The first attempt extended the
timeout while any compaction committed. That passed one seed after 143 s; the other was still compacting after 250 s. The second
kept its 100 s, and with small tasks also accepted a volume that had got a new root in the second half of that time.
[The current check](restored-latency-and-release-checks.md) requires the release again.
