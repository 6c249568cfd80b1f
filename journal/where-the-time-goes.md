# Where the time goes on 150 servers

## After the changes of the commit path

Commit `4f6ed1d4` has the [rule for slow servers](slow-servers.md), the [secondary shard](secondary-shard.md) and [early commits](replicated-tail.md). It ran once for each class, with the method of the
[first run](#the-first-run), and `a43bc3ed` followed it on the same machines; [the manual](../docs/fleet.md#results) compares them. Each run had empty shards and caches, and one server was killed 20 s before its end.
Unless a row says otherwise, it covers the time from second 20 to that kill. All reads were correct, and 214 and 166 GiB were read back. The four runs occupied 1,200 cores for 20 minutes.

| | `store`, 120 s | `replicated`, 90 s |
|---|---|---|
| Limit of a commit on quiet machines | 56 ms, plus up to 23 for the entry interval | 5 ms: two round trips and an fsync |
| p50; p99 of an [empty protocol](limit-of-noisy-machines.md) on these machines, ms | 65; 218 | 19; 317, with three round trips |
| Of that, the client's two round trips alone; its own machine alone | 8.5; 150, and 0.4; 17 | 9.1; 298, and 0.4; 24 |
| Commit p50; p90; **p99**; longest, ms | 85; 200; **2,950**; 12,600 | 13; 61; **1,840**; 7,800 |
| Commit p99 of the best and the worst 10 s of the whole run, ms | 470; 5,500 | 360; 4,100 |
| Commit p99 of the best, the median, the 90th and the worst client machine, ms | 1,330; 2,260; 4,600; 8,800 | 73; 140; 1,020; 6,200 |
| Commits that were never sent, of the whole run | 600 of 14 million (`a43bc3ed`: 214,000) | 14 of 11 million (24,000) |
| p50; p99 of the wait for durability in the servers, ms | 73; 180 | 2.0; 56, from the flush's arrival |
| Read p50; p99, ms | 18; 158 | 12; 277 |
| Connecting: half, 90% and all of the generators had finished, s | 0.01; 0.03; 0.16 | 0.01; 0.03; 0.11 |
| The load, whose length is fixed, s | 121; 121; 121 | 90; 90; 91 |
| Reading back, s | 15; 20; 26 | 11; 14; 28 |
| The median server's 4 cores: computing; on disk; stolen; idle | 1.26; 0.01; 0.48; 2.23 | 1.77; 0.28; 0.50; 1.47 |
| Its traffic in; out, MB/s | 26; 39 | 46; 55 |
| Its mean commit, and the parts of that wait, ms | 76: 67 for the PUTs, and up to 21 for the next entry | 4.2; a peer takes 6.5 from the write |
| Mean commit of the server at the 90th percentile; of the worst, ms | 100; 221 | 8.8; 30 |
| Moves; relocated logs; replaced peers | 1,503; 22; none | 432; 2; 516 |

### Why the last ones were last

**The targets of 160 and 100 ms are missed, and the empty protocol misses them too.** Most of its p99 is the client's two round trips. Our p99 is another ten times higher, since the generator allows four commits
in flight: a volume whose commits take over 200 ms builds a backlog, which the empty protocol, with one commit a second, cannot have.

- **`store`: servers became slow one after another.** No server stayed behind, unlike with `a43bc3ed`, where three had commits of 150 to 490 ms throughout. But 39 servers had a period in which their mean commit and round trips exceeded 200 ms.
  Six of the worst were examined. Five had lost 1.5 to 2.5 of their 4 cores within about 10 s, with 260 to 540 TCP retransmissions in 5 s instead of about 10. Their mean commits rose to 320 to 520 ms, about twice their uploads, and they were empty
  10 to 15 s after the onset. By estimate from those means, the fleet's backlog was 6,500 volume-seconds, against 21,700.
  Each generator has volumes on many servers, so even the best client machine has a p99 of 1.3 s. The moves' pauses are probably the smaller part: the reads, which wait for them too, had a p99.9 of 360 ms.
- **`replicated`: client machines.** The three with the worst p99 had 2.1 to 6.2 s, and there the empty protocol took 83 to 183 ms without leaving the machine. One machine of 50 has 2% of the commits, so it decides the p99.
  The median client machine had 140 ms, against 430.

### What is left to try

| Option | Expected gain | Why it was not built |
|---|---|---|
| Leave a very slow server sooner. The rule needs 4 s at twice its limit, and the moves another 3 to 7 s. | The backlog grows with that time. | The run came too late to repeat it. Single pauses must still move nothing. |
| [Direct moves](pause-of-a-move.md) | Half of each move's pause | Built, but not tested on real processes |
| Fewer bytes on a slow server's link: no checkpoint before the release, and no second pair of PUTs if all shards are late | Not measured. The commits of those servers were slowest while they emptied, or just before. | It needs a release that leaves its log to replay. |
| Fewer replacements of peers. They rose from 203 to 516 in 50 s. | Not measured; a change no longer delays commits. | |
| Plain clients with several connections, at 146 ms on one machine | | Not attempted again |

## The first run

The main job at full size, at commit `a43bc3ed`, once for each durability class. The method is that of [Fleet](../docs/fleet.md): 150 servers that each use 2 of a machine's 4 cores,
50 shards, 50 client machines, default settings, and the even reference load on 6,000 volumes through gateways. No fault was injected.
The machines were virtual and shared, 2 ms apart, and their network tunnels used their own cores. The `replicated` run came second, during the collection of the first run's volumes.
All reads were correct, and 211 and 133 GiB were read back. The two runs occupied 1,200 cores for 11 minutes.

| | `store`, 120 s | `replicated`, 70 s |
|---|---|---|
| Limit of a commit | 56 ms: 50 in the store, and one round trip each for the write, the flush and the PUT. The entry interval adds up to 23. | 7 ms: three round trips and an fsync |
| Commit p50; p90; **p99**; longest, ms | 83; 804; **22,700**; 69,800 | 11; 53; **501**; 9,100 |
| Commit p99 in the first and in the last whole 10 s, ms | 5,200; 36,400 | 850; 160 |
| Commits that were never sent | 1.9% | 13 of 8.4 million |
| p99 of the wait for durability in the servers, ms | about 240 | about 70 |
| Read p50; p99, ms | 10; 200 | 7; 168 |
| Connecting: half, 90% and all of the generators had finished, s | 0.04; 0.06; 0.39 | 0.03; 0.06; 0.17 |
| The load, whose length is fixed, s | 121; 122; 122 | 70; 70; 71 |
| Reading back, s | 18; 23; 35 | 12; 16; 38 |
| The median server's 4 cores: computing (of that in snapdisk); on disk; stolen; idle | 1.16 (0.44); 0.02; 0.30; 2.47 | 1.68 (0.53); 0.28; 0.28; 1.65 |
| Its traffic in; out, MB/s | 21; 31 | 42; 50 |
| Its mean commit, and the parts of that wait, ms | 75: 62 for the PUTs, and up to 21 for the next entry | 5.8: 3.9 for a peer |
| Mean commit of the server at the 90th percentile; of the worst, ms | 94; 328 | 14; 204 |
| Stolen cores at the 90th percentile and at worst: servers; shards; clients (of 8) | 0.8, 1.8; 1.2, 2.3; 3.0, 5.5 | 1.0, 2.2; 1.2, 2.0; 3.2, 4.9 |
| Moves; replaced peers | 350 | 622; 269 |

### Why the last ones were last then

The machines were mostly idle, so the p99 comes from a tail. In the `store` run, **nine servers with 6% of the volumes were slow, and none of them gave up a volume.**

- Three ran on slow machines. The other six had their logs on two slow shards: their upload times correlate with those machines' steal time at 0.83 to 0.94.
- A commit waits for two PUTs and for all earlier entries, so mean uploads of 106 to 172 ms became mean commits of 138 to 330 ms.
- With at most four flushes in flight, a volume falls behind 20 commits a second once they take 200 ms. Its backlog then grows without bound.
- `SlowLog` did not react. It needs 250 ms and four times the median, and its signal, the minimum over 5 s of medians of single PUTs, omits the tail.
  An entry, its copy, their hedges and the renewals all use one shard, and `LogSlot` does not consider that shard's health.

One machine reproduces this: with one slow shard of four, no volume moves, and the p99 rises from 77 to 870 ms within a minute.

Most of the `replicated` p99 is outside the servers' wait for durability. It was not divided further; the slow client machines and the moves are the candidates.

### Options

These came from reading the code. The first two and the last were built.

| Option | Risk | Remarks |
|---|---|---|
| Compare each server's time from a batch's enqueue to its ordered completion with the fleet's median | None to fencing | On this run's samples, 2.5 times the median for 15 s selects all nine (three only after about 50 s) and 6 of the other 141. Twice the median for 10 s selects the nine and 24 others. |
| Let an emptied server rejoin with a log on a healthy shard | Low | Without it, that server's capacity is lost. `list_free_slots` would select the slow shard again. |
| Change the log without moving the volumes | High | The owner, the mark, the lease and the peer set name the log, so each volume still needs a checkpoint and a CAS. |
| Send an entry's copy or hedge to another shard | High | It also shortens the ordinary tail. It changes the format, makes a takeover depend on two shards, and must still detect a lost entry. |

The first option also needs targets whose logs are on other shards, batches of moves without the wait of 10 s, a growing quarantine for emptied servers, a signal from small
batches only, and moves that cannot pause a volume for the outage of a shard.
