# Where the time goes on 150 servers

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

## Why the last ones were last

The machines were mostly idle, so the p99 comes from a tail. In the `store` run, **nine servers with 6% of the volumes were slow, and none of them gave up a volume.**

- Three ran on slow machines. The other six had their logs on two slow shards: their upload times correlate with those machines' steal time at 0.83 to 0.94.
- A commit waits for two PUTs and for all earlier entries, so mean uploads of 106 to 172 ms became mean commits of 138 to 330 ms.
- With at most four flushes in flight, a volume falls behind 20 commits a second once they take 200 ms. Its backlog then grows without bound.
- `SlowLog` did not react. It needs 250 ms and four times the median, and its signal, the minimum over 5 s of medians of single PUTs, omits the tail.
  An entry, its copy, their hedges and the renewals all use one shard, and `LogSlot` does not consider that shard's health.

One machine reproduces this: with one slow shard of four, no volume moves, and the p99 rises from 77 to 870 ms within a minute.

Most of the `replicated` p99 is outside the servers' wait for durability. It was not divided further; the slow client machines and the moves are the candidates.

## Options

These come from reading the code. None has been built.

| Option | Risk | Remarks |
|---|---|---|
| Compare each server's time from a batch's enqueue to its ordered completion with the fleet's median | None to fencing | On this run's samples, 2.5 times the median for 15 s selects all nine (three only after about 50 s) and 6 of the other 141. Twice the median for 10 s selects the nine and 24 others. |
| Let an emptied server rejoin with a log on a healthy shard | Low | Without it, that server's capacity is lost. `list_free_slots` would select the slow shard again. |
| Change the log without moving the volumes | High | The owner, the mark, the lease and the peer set name the log, so each volume still needs a checkpoint and a CAS. |
| Send an entry's copy or hedge to another shard | High | It also shortens the ordinary tail. It changes the format, makes a takeover depend on two shards, and must still detect a lost entry. |

The first option also needs targets whose logs are on other shards, batches of moves without the wait of 10 s, a growing quarantine for emptied servers, a signal from small
batches only, and moves that cannot pause a volume for the outage of a shard.
