# Repeating late entries on a secondary shard

## Problem

A `store` commit waits for two PUTs and for all earlier entries, and all go to one shard. On 150 noisy servers the wait inside the servers had a p99 of about 240 ms, against a limit of 56.
Moving volumes helps against a shard that stays slow. It cannot help while every shard stalls in turn.

The scenarios below stop a shard's process for random periods:

| Scenario | Shards | Mean stop | Mean time between stops |
|---|---|---|---|
| Mild | All | 60 ms | 1.5 s |
| Heavy | All | 130 ms | 1.2 s |
| Long | All | 400 ms | 8 s |
| Slow | One of four | 130 ms | 40 ms |

## Options

Cells are the commit p99 in ms, and in parentheses a server's PUTs a second. Real processes: 4 servers with 5 volumes each on 4 shards, the reference load through gateways, a debug build
on four cores of a busy host, and one run of 17 s for each cell.

| Without a change of the format | Quiet | Amazon S3 profile | With a tail of 2% | Mild | Heavy | Slow |
|---|---|---|---|---|---|---|
| Defaults | 87 (90) | 106 (96) | 128 (99) | 140 (94) | 247 (101) | 812 |
| No hedges | 88 | 120 | 418 | 130 (90) | 243 (89) | 695 |
| 64 entries in flight | 85 | 109 | 129 | 136 | 256 | 669 |

A hedge goes to the same stalled shard, so its delay and budget do not matter there. By the code, entries already have their own connections and their own queue in the scheduler, and the pacer slows down only
for throttling. So nothing was changed. An earlier hedge for the tail of single connections was not measured.

A queueing model of one log, with an entry every 23 ms and a PUT of 52 ms, reproduces the defaults' figures for stalls of all shards. It lacks the client's backlog, which doubles the last column.

| Model | Mild | Heavy | Long | Slow |
|---|---|---|---|---|
| One shard | 133 (87) | 245 (87) | 463 (86) | 427 (85) |
| A CAS of the log state switches later entries to another shard | 139 (87) | 254 (87) | 532 (85) | 75 (87) |
| Repeat an entry on a second shard after 67 ms | 111 (95) | 134 (102) | 85 (92) | 99 (174) |
| After 55 ms | 105 (96) | 124 (102) | 75 (92) | 87 (174) |
| **After 67 ms, and at once while over 25% are late** | 111 (95) | 134 (102) | 85 (92) | 75 (174) |
| The same, above 3% | 78 (163) | 97 (174) | 75 (134) | 75 (174) |
| Always both shards | 75 (174) | 96 (174) | 75 (174) | 75 (174) |

The switch waits for the very stall that caused it, so it helps only where a move does. Always using both shards has the best tail, but doubles the log's PUTs and bytes on shards whose load is part of the noise.

## Design

| Question | Alternative | Choice and reason |
|---|---|---|
| Is an entry stored once either pair is? | Reads, replay, trimming and `check` would all need a second location. | It is only *acknowledged*. The log's shard still stores everything, and a takeover copies what is missing. Replicas already separate those two positions. |
| Which shard? | The fastest, named in the state. A rebuilt state would then need seals on every shard. | A function of the log's identifier. A slow secondary shard cannot be replaced. |
| When does a takeover need it? | Always, which doubles the failovers that a shard's outage blocks. | Only while the state or a record says so. The record is there for a state that is lost and replaced by late duplicates. |
| How is the loss of both secondary objects noticed? | By `stored_end`, which stands still in a stall. | Each later entry and state has `acknowledged_end`. |

`models/secondary-entries.pml` and `models/secondary-use.pml` have no error, and each of their nine variants has one. A first model with two entries was stopped at 3 GB, so the order of entries is left to `entry-copies.pml` and the tests.

## Results

The same cluster without rebalancing, with `secondary_shard` off and on alternately, 11 s for each cell. Compilers shared its cores: in the second run with it, cached reads had a p99 of 117 ms when quiet and 250 ms when slow, instead of 6 to 60.

| Commit p99, ms; PUTs a second | Off | On |
|---|---|---|
| Quiet | 78, 104, 95; 90 | 82, 256, 105; 90 to 93 |
| Mild | 129, 132, 160; 93 | 115, 148, 123; 101 |
| Heavy | 239, 248, 244; 99 | 143, 152, 154; 116 |
| Slow | 636, 789, 641; 84 | 83, 513, 91; 110 to 123, as the mean of one slow and three healthy servers |

A server used 0.15 to 0.22 cores without it, and 0.18 to 0.23 with it. With the Amazon S3 profile on four shards, one run gave 114 ms (106), and 126 ms (112) with a tail of 2%: **no gain, for a tenth more PUTs.**
Those tails are independent for each request, so a hedge already covers them, and they keep the secondary shard active all the time. [The activation](#activation) has changed since.

On 18 separate machines, two runs of 30 s each had a p99 at the clients of 108 and 136 ms with it, and of 154 and 1,018 ms without; in the last, one shard was slow for 20 s. The wait inside the servers had a p99.9 of 149 and 156 ms, against 205 and 206.

**On saturated shards** (`create_saturated_fleet`, 14 seeds) the longest commit of an outage was 31.5 to 34.8 s with it, and 32.1 to 36.5 s without. That of a rolling restart was 11.1 to 15.6 s, against 10.4 to 13.6 s.
A pause of 30 s after any upload of over 2 s changed neither, and was dropped. On an earlier base, one seed exceeded the limit of `no_commit_starves_on_shards_that_an_outage_has_saturated`, with 43 s.

**Tests.** In 500 seeds, the secondary shard acknowledged 695 entries and was sealed 200 times. Each of the eight mutations in `secondary-shard.toml` fails a test in `crates/log/tests/writer/secondary.rs`.
They ran on only five seeds, which detect three of them.

## Activation

The first rule counted late entries: three within about 3 s. An independent test, by a model, found the secondary shard active all the time on a healthy store with Amazon S3's latencies.
That cost a tenth more PUTs, and every failover needed two shards. The option `secondary_shard = false` avoided it, but a default must not need that.

A stall delays consecutive uploads, and for long. An independent tail delays single ones, and a hedge ends it at under twice the delay after which an upload is late. So each late upload now has a weight, from zero at that delay to one at twice the delay,
and one that is not late resets the sum. The limit of one keeps a single very slow upload from sufficing.

| Rule; 5,000 entries in virtual time, one seed | Amazon S3 profile | With a tail of 2% and 400 ms |
|---|---|---|
| Three late entries within about 3 s | Activated | Not run |
| A sum of 1, 1.25 or 1.5 | Not activated | Activated |
| A sum of 2, 2.5 or **3** | Not activated | Not activated |

With 3, a stall of about 100 ms activates the shard of a busy log, and so does a latency that doubles and stays. The option then had no use, and was removed. Tests: `independent_tails_do_not_activate_the_secondary_shard` and `lasting_delay_of_the_primary_shard_activates_the_secondary_one`.

Real processes, alternately: `a024a49d` as a release build, and that rule as a debug build, whose cores and read latencies are therefore higher. The reference load ran on 4 servers with 5 volumes each and 4 shards, on four cores of a busy host, for 13 s after a warm-up.
The last two rows have one server with 24 volumes, whose entries use the [window for large transfers](bulk-transfers-on-slow-links.md#log-entries).

| | Commit p99, ms, before | After | PUTs a second, before | After | Read p99, ms, before | After | Cores, before | After |
|---|---|---|---|---|---|---|---|---|
| Amazon S3 profile | 108, 109, 109 | 109, 112, 116 | 106 to 108 | 97, never activated | 8, 12, 13 | 13, 9, 16 | 0.18 | 0.22 |
| Heavy | 146, 145, 201 | 158, 148, 144 | 120 to 123 | 120 to 122 | 6, 7, 13 | 10, 12, 12 | 0.18 | 0.22 |
| Slow | 88, 80, 96 | 86, 84, **423** | 119 to 120 | 119, 120, 87 | 23, 8, 29 | 15, 13, 5 | 0.18 | 0.22 |
| One server, quiet | 81, 80, 86 | 82, 83, 84 | 101 to 102 | 102 | 6, 6, 9 | 7, 7, 8 | 0.36 | 0.45 |
| One server, heavy | 140, 140, 228 | 179, 163, 142 | 134 to 135 | 128 to 140 | 7, 7, 8 | 9, 8, 8 | 0.39 | 0.45 |

**A failure of that rule.** In the run with 423 ms, the secondary shard was never activated. The delay is an upper quartile of 32 uploads, so eight late ones raise it. If a slow period starts with short stalls, its longer ones are then no longer late.
The weights now use a baseline that takes one upload in 16, and so adapts in about 3 s. `short_stalls_do_not_hide_the_longer_ones_that_follow` is the test. Both tables predate that baseline.

## Bugs

| Found by | Symptom | Cause | Fix and test |
|---|---|---|---|
| An independent test, by a model | A secondary shard that refused only writes blocked a failover 30 s after its failure. | The probe was a GET, so the shard was active for 2 s of every 7. | The probe is a PUT, and activations without an upload back off. `secondary_shard_that_refuses_writes_is_not_activated` |
| The same | The loss of both secondary objects refused every idle volume of the server. | Only stored entries had summaries. | `acknowledged_end` comes with its entries' summaries. `loss_of_both_secondary_objects_is_reported_*` |
| The tests of placement | Volumes stayed on a slow shard, at twice the PUTs. | Their commits were fast. | A `store` batch's measured wait ends when it is stored. `volumes_leave_a_slow_shard_and_its_servers_return_on_others` |

Its models also revealed [an older gap in the seal](restored-entry-at-the-seal.md).
