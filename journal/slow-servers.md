# Slow servers are judged by what their commits wait

**Problem.** On [150 servers](where-the-time-goes.md), nine were slow: six had their logs on two slow shards, and three were on slow machines. Their `store` commits took 140 to 330 ms,
their backlog grew without bound, and none moved a volume. The [rule for a slow log](placement-by-load.md) needed 250 ms and four times the median, of a signal that discards the tail:
the minimum over 5 s of the medians of single PUTs. It then moved half of the volumes every 10 s, to any server, and the emptied server was refilled a minute later.
An independent test, by a model, found it.

## The signal

| Option | Choice |
|---|---|
| The latency of PUTs | No. A commit waits for two of them and for all earlier entries, so it took about twice as long as the mean upload on those servers. It remains as `LogWrites`, since a server without commits has nothing else. |
| The clients' flush latency | No. It includes the size of a commit, and the pauses of the moves themselves. |
| The time from a small batch's enqueue to its acknowledgement | Yes, for each class. It is measured inside the server, so a slow client causes no move. |
| That time alone, without the stalls | No. A request that waits in the socket of a stopped process is not enqueued yet, and reads have no commit. |

Each second yields its 90th percentile. A median discards the tail again, and the 99th percentile of one second is a single entry.

## The rule

All four signals go through one rule, in `delays.rs`. Each second adds `value / limit - 1`, limited to between -0.5 and 1, to a sum that cannot be negative. At 4, the server is slow.
So a move happens once the waiting has cost more than the move's pause would: after 4 s at twice the limit, after 20 s at 1.2 times, and never for one pause of any length.
A fixed threshold for a fixed time was rejected after a replay on the 150 servers: 2.5 times the median for 15 s found three of the nine only after about 50 s, and twice the median for 10 s found 24 others.

A server reports its last 30 seconds, and the limit of each second comes from the others' values of that same second, or from their mean if that is higher.
One figure for each server does not suffice: after a slow period of the whole store, a server's own history still has that period, while the others' figure has fallen. The mean covers rare stalls of all servers, which leave each second's median at zero.

A server that was slow in the last minute counts as infinitely slow in the others' median. So the limits rise as servers are emptied, and at half of them no further one is.

Servers of format version 4 report no seconds. Their commit waits are estimated as twice their log writes, like those of idle servers. They know no quarantine either, so until version 5 is
active, a quarantined server reports log writes of 10 s. The tests of this are unit tests.

## What follows

| Decision | Reason |
|---|---|
| All affected volumes leave, in batches of 32 without a delay | Half every 10 s takes a minute for 40 volumes. |
| But only half, with a new measurement, if the server has twice the others' traffic | That traffic may be the cause. The volume that causes most of it leaves last, since it would make each target slow in turn. |
| No target on the source's log shard | It is about to find itself slow. |
| A quarantine of 1 to 16 minutes, and then a trial with four volumes | An empty server cannot show that its commits are slow. |
| The empty server rejoins with a log on a shard whose probes are fast | The shard with the fewest logs would be the slow one. The fence is atomic with the check that no volume is owned or being acquired. |
| A starting server probes no shard | That would add 3 s to each start. Its slow renewals lead to the same relocation a few seconds later. |
| A batch waits 3 s for its moves, which then continue beside later batches | A move that waited for a failed shard held the next batch for 30 s. `move_that_waits_for_its_shard_delays_no_later_batch` tests it. |

One wrong guess: a shard first counted as slow at 1.25 times the fastest one. With a jitter of 400 ms on all shards, an idle server then relocated its log for nothing. It now takes 1.5 times the median.
