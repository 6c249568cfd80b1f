# The fleet with slow machines

## Question

On one machine, [moving volumes off a slow server](placement-by-load.md) and replacing a slow peer keep the p99 when a process is stopped
periodically. Real machines are slow in other ways: steal time, slower processors, and network paths that share their cores.
Do the runs on one machine predict the p99 on such machines, through failures at peak? One machine cannot answer that, since its noise is
either injected or common to all servers. 18 servers are the smallest fleet that probably includes a slow machine, if one in ten is.

## Method

18 servers with the reference load through gateways, one connection each, on the machines that [the manual](../docs/fleet.md) describes: 6 shards and 6 generator machines.
Each row is one run of 50 to 58 s, in this order. Steal time is in cores of a server's 4. The noise moved between machines within minutes, and the generators'
machines had it too, so the p99 of two rows is hardly comparable. "Best generator" is the p99 that the least disturbed generator machine saw.

| Build | Class | p50 (ms) | p99 (ms) | Best generator (ms) | Most steal time | Generators' lateness, p99 (ms) | Moves |
|---|---|---|---|---|---|---|---|
| Before the change below | `replicated` | 20 | 412 | 175 | 2.5 | 37 | 0 |
| `1360de2b` | `replicated` | 20 | 236 | 134 | 2.4 | 8 | 1 |
| Before | `replicated` | 21 | 1,733 | 149 | 2.5 | 40 | 0 |
| Before | `store` | 83 | 701 | 152 | 2.4 | 19 | 0 |
| `1360de2b` | `store` | 90 | 14,492 | 10,412 | 2.3 | 16 | |
| Before | `replicated` | 21 | 422 | 87 | 1.6 | 39 | 0 |
| After, with a limit of 3% | `replicated` | 16 | 122 | 83 | 1.2 | 14 | 106 |
| After, with a limit of 3% | `store` | 86 | 214 | 142 | 1.3 | 13 | 171 |

## One machine did not predict it

One server lost 2.3 to 2.5 of its 4 cores for ten minutes. Its timer was 7 ms late on average, against 1.05 ms on the median server, and its commits took 50 ms instead of 8.
It never counted as slow. The measure subtracted the process's CPU time from each delay of the timer, so that a server's own load would not look like a stall.
`SIGSTOP` stops all threads, so in the tests that time was zero. A hypervisor stops one virtual CPU while the process runs on the other, and at 0.7 cores that explains
nearly any delay. This cause comes from reading the code: the servers did not log their own figure.

| Signal | Slow server over the median one | Choice |
|---|---|---|
| Steal time from the kernel | 6 | No. It falls with the server's demand, and containers and other causes lack it. |
| The timer's delay beyond its resolution | about 85 | Yes, times the share of its CPUs that the process left unused. A saturated server still reports nothing. |

Replacing slow peers worked: the slow server's neighbours had mean commits of 55 ms with `1360de2b`, and no server but the slow one had over 25 ms with the replacement.
But each owner changed its set three times a minute, since the slow server's free slots attracted the next owner. Owners now avoid a candidate that reports stalls.
That was not measured alone, and the changes did not become rarer: 3.9 a minute for each server, in a run in which several servers were slow in turn.

With a limit of 3% instead of 8%, servers were emptied for bursts of 3 to 6% that ended within a minute, and then filled again. At 5%, two random stalls of 300 ms within 5 s
emptied a server in `random_stalls_of_all_servers_cause_no_moves`. So the limit stays at 8%, which these runs did not measure with the new signal. By calculation, the slow server
reports about 20%.

## Failures at peak

One run of `replicated` volumes with the limit of 3%, in the noisiest period: the mean steal time was 0.84 cores, and the generators' lateness had a p99 of 52 ms.
No request failed, and the 53 GiB that were read back were correct.

| Event | Longest commit (s) | The median second's p99 (ms) |
|---|---|---|
| None | 1.6 | 316 |
| One server killed | 0.9 | 332 |
| One paused for 20 s | 2.4 | 329 |
| Two paused, and then killed | 4.5 | 786 |
| Rolling restart in 55 s | 4.2 | 839 |
| Store outage of 30 s | 31 for a few commits, otherwise 0.7 | 210 |

Reads that needed the store waited for the outage's end, and were normal 3 s after it. 35 s later, some reads took up to 15 s. The likely cause, the
[scheduler's](shard-scheduler.md#reads-that-starved-after-an-outage) low limit on reads after an outage, was fixed later. The same run of `store` volumes did not start, since the script had restarted the shards too early.

## Answer so far

The goals of 30 ms and 110 ms are missed by far on these machines, whose median commit alone takes 12 to 52 ms. Moving volumes helps against one machine that stays slow.
It cannot help when a third of the machines are slow in turn, or when the client's machine is.

## Second question

Does the p99 hold on 150 such machines with the default limit of 8%, through failures at peak, in both classes? The slowest of 150 machines and the load that
their failure puts on the others do not exist on one machine. 18 servers come first, since the failures of `store` volumes have not run on separate machines with the scheduler.

## Second answer

No. [A later section](#failures-of-150-servers) has the three runs of `a43bc3ed`. The p99 of 150 servers was 350 ms for `replicated` and 6.4 s for `store`, against 95 and 210 ms in the
runs below. The machines were different ones, with a mean steal time of 0.75 cores, which is more than a server uses, and the generators' lateness had a p99 of 6 to 9 ms on the median machine
and 67 ms on the worst. **No older build ran on the same machines, so these runs do not separate the noise from a regression.** The next section has that comparison for 18 servers.

| Observation | Reading |
|---|---|
| Inside the `replicated` servers, the mean commit took 4.4 ms on the best, 18 ms on the median and 79 ms on the worst. The least disturbed generator machine saw a p99 of 161 ms. | The noise is everywhere, not in one machine of ten. |
| The ten slowest servers had a steal time of 0.4 to 2.1 cores, and all but one had given away at least half of their volumes within the first minute. | The limit of 8% detects such machines. It does not lower the fleet's p99. |
| Each `replicated` server changed its set 4.7 times a minute, and made 42 PUTs a second instead of 14. | I first blamed the replacement of late peers for the PUTs. The runs below refute that: `1360de2b` makes as many without it. Presumably commits with a late peer go to the store. |
| The slowest `store` servers took 200 to 235 ms for a commit, one of them with only 0.2 cores of steal time. | Its shard was probably slow: with the entries' copies a shard receives 100 MB/s instead of 56. `SlowLog` acts only above 250 ms, and the generator falls behind above 200 ms. |
| 35 servers were not serving again 15 s after the last was told to stop. | The script stopped 2.7 servers a second without waiting, so volumes moved to servers that were about to stop: 13,400 moves for 6,000 volumes in the whole run. |
| 102 of the 150 `store` servers logged a stopped clock or a forward step of the store's: 40 times within 8 s, and 112 times in the last 40 s. | Not established. A shard's machine that pauses and then corrects its clock would explain it. The clients were gateways, which that warning does not affect. |

Two mistakes in the plan cost the read-back. The shards had 16 GiB and held up to 14 GiB, and three exited. The time for the read-back was taken from 18 servers, where it needs a few seconds.

## Third question

Is the fleet's p99 worse than that of `1360de2b` on the same noisy machines? One machine has no such noise. 18 servers run both builds alternately, three times in each class.

Each run measures 35 s after 10 s of warm-up, with one connection for each volume. The mean steal time was 0.5 to 0.9 cores. No read was wrong.
The script interrupted most runs during the read-back or the deletion of their volumes.

| | `1360de2b` | `a43bc3ed` |
|---|---|---|
| `replicated`: commit p50; p99, ms | 22, 26, 52; 254, 187, 5,300 | 29, 32, 21; 254, 330, 172 |
| The worst volume's p99, s | 0.6, 0.4, 8.8 | 1.1, 1.4, 0.6 |
| PUTs a second | 42, 50, 51 | 43, 47, 42 |
| `store`: commit p50; p99, ms | 101, 91, 86; 1,700, 350, 233 | 86, 82, 87; 350, 252, 590 |
| Read p50, ms | 84, 78, 75 | 15, 16, 19 |

In the third `replicated` run of `a43bc3ed`, some generators were not ready in time, so it had only about two thirds of the load and flatters that build.
The variation between runs exceeds the difference between the builds. So these machines explain most of the fleet's figures, and the moves and peer replacements show **no gain in the p99** on them.
They may prevent the worst runs: only `1360de2b` exceeded 1 s, in two runs of six.

## Failures of 150 servers

Each column is one run of commit `a43bc3ed`. The first table covers 50 s without failures. Steal time is the CPU time that a machine's host withheld from it.

| | `replicated`, 150 servers | `store`, 150 servers | `store`, 18 servers |
|---|---|---|---|
| Commit p50 | 24 ms | 97 ms | 79 ms |
| Commit p99 | 350 ms | 6.4 s and rising | 256 ms |
| Read p50; p99 | 17; 168 ms | 24; 174 ms | 11; 69 ms |
| A server's steal time in cores of 4: mean; most | 0.77; 2.1 | 0.74; 2.0 | 0.42; 0.9 |
| A server's CPU use in cores: mean; most | 0.61; 1.03 | 0.43; 0.82 | 0.48; 0.68 |
| A server's peak RSS in MiB: mean; most | 464; 555 | 402; 511 | 365; 396 |
| PUTs; GETs; LISTs a second for each server | 42; 29; 4.6 | 94; 31; 4.7 | 95; 18; 1.4 |

A generator keeps at most four commits of a volume in flight, so a volume whose commits take over 200 ms falls behind, and its backlog counts as latency.
150 `store` servers therefore completed 3% fewer commits than were due. Each of their shards received about 100 MB/s.

A cell has the longest commit of any volume, and then the p99 of the event's median second. The 150 `store` servers are omitted, since their backlog hides the events.

| Second | Event | `replicated`, 150 servers | `store`, 18 servers |
|---|---|---|---|
| 10 | None | 8.7 s; 297 ms | 0.7 s; 150 ms |
| 60 | One server killed | 1.7 s; 224 ms | 2.6 s; 185 ms |
| 75 | One paused for 20 s | 2.7 s; 196 ms | 2.4 s; 141 ms |
| 105 | A tenth paused for 10 s, and then killed | 8.7 s; 475 ms | 3.0 s; 201 ms |
| 135 | Each is stopped and started, all within 55 s | 48 s; 5.8 s | 4.8 s; 1.4 s |
| 205 | Store outage of 30 s | 89 s, ending after it; 5.2 s | 32 s; all stall |

- **Restart a few servers at a time, and wait for each.** At this rate, 35 of the 150 were not serving again when the outage began, and waited for its end.
  83% of the `replicated` commits continued through that outage, and some volumes had not caught up 40 s after it.
- `store` commits resumed within a second of the outage's end, at 1.5 to 2 times the normal rate. The reads of 18 servers were normal after 4 s.
- The final read-back of all written data completed only with 18 servers (52 GiB). With 150, it had checked 416 GiB of `store` volumes at its time limit.
  It did not run for `replicated` volumes, since three of the in-memory shards had exited in the last seconds, probably for lack of memory.
- The ignored tests `fleet_of_150_servers_survives_each_failure_*` run such failures in virtual time. They missed their limit of 3 s when they last ran; see the [known issues](../docs/known-issues.md).

## Earlier runs on less noisy machines

These predate the entries' copies, the confirmations by peers, the scheduler and the rebalancing by lateness.

### Scaling

Each row is one run of 45 to 64 s without failures. They are from the commits `bf359d9`, `adf07ef` and `e59f4f9`, and others of that time.

| Class | Servers | Commit size | p50 (ms) | p99 (ms) | PUTs a second for each server | Most steal time of a server (cores) |
|---|---|---|---|---|---|---|
| `store` | 9 | 24 KiB | 79 | 106 | 49.1 | 0.7 |
| | 51 | 24 KiB | 75 | 103 | 49.1 | 0.5 |
| | 150 | 24 KiB | 80 | 210 | 49.1 | 1.2 |
| | 150 | 8 KiB | 76 | 135 | 49.1 | 2.1 |
| `replicated` | 9 | 24 KiB | 12 | 32 | 11.4 | 0.6 |
| | 51 | 24 KiB | 12 | 87 | 14.7 | 2.0 |
| | 150 | 24 KiB | 15 | 95 | 14.8 | 1.4 |
| | 150 | 8 KiB | 13 | 78 | 13.8 | 2.0 |

For comparison, the same 150 machines ran as independent clusters, for 28 to 45 s:

| Clusters | Commit size | p99 of the median generator (ms) | p99 of all together (ms) |
|---|---|---|---|
| 150 single servers, `store` | 24 KiB | 100 | 2,200 |
| | 8 KiB | 92 | 118 |
| 50 of three servers, `replicated` | 24 KiB | 53 | 70 |

- The goal of a p99 within 15% of one server's is missed. At 8 KiB, the fleet's is 47% above that of the median server, and 14% above that of all.
- In the `store` run of 150 servers at 24 KiB, one server's machine could not receive its load. The largest `store` run that fit at that size had 51 servers.
- With 150 servers, the busiest shard received 56 MB/s and used 1.4 of its 4 cores. The busiest generator machine used 4.2 of 7, and the generators' lateness had a p99 below 4 ms.
- A busy server keeps a pool of connections for each shard: it has about 240 descriptors with 3 shards, and 500 with 50.

### Idle servers

The mean for each server process, on one busy machine, from `scripts/run-idle-fleet-benchmark SERVERS replicated`:

| Volumes | Servers | Store requests a second | Sockets | Memory (MiB) |
|---|---|---|---|---|
| None | 10, 50, 150 | 9.8, 9.9, 9.9 | 47, 38, 40 | 34, 35, 36 |
| 40,000 detached | 10, 50, 150 | 12.2, 12.3, 11.7 | 84, 53, 61 | 43, 44, 49 |
| 4 attached `replicated` ones for each server | 10, 50, 150 | 12.1, 12.9, 11.8 | 53, 53, 56 | 39, 41, 46 |

With both 40,000 detached volumes and 40 attached ones each, 10 servers made 13.9 requests a second. 50 made 16.1 on an
overloaded machine, and 150 did not fit on it.

In virtual time, from `cargo test --release -p snapdisk-server --test cluster cost_per_server -- --include-ignored --nocapture`:

| Volumes | Servers | Store requests a second, busiest server | Peer calls a second | Takeover of 40 volumes (s) |
|---|---|---|---|---|
| None; `store` for the takeover | 4, 100, 1,000 | 9.9, 9.9, 9.9 | 6, 6, 6 | 1.8, 1.7, 1.9 |
| `replicated`, a failure domain for each server | 4, 100, 1,000 | 11.8, 11.8, 11.8 | 10, 10, 10 | 1.9, 1.9, 1.9 |
| `replicated`, three failure domains | 4, 100, 1,000 | 11.8, 12.0, 14.5 | 13, 19, 18 | 1.9, 1.7, 1.6 |

### Failures

Each column is one run of 310 s. A cell has the longest commit of any volume, and then the p99 of the event's median second, which
shows the volumes that were not affected. The load is an open loop, so a commit's time includes any backlog.

| Second | Event | `store`, 150 servers, 8 KiB | `replicated`, 150 servers, 24 KiB | `store`, 51 servers, 24 KiB |
|---|---|---|---|---|
| 0 | None | 0.7 s; 135 ms | 0.9 s; 93 ms | 0.7 s; 98 ms |
| 65 | One server killed | 1.5 s; 140 ms | 1.3 s; 76 ms | 1.2 s; 121 ms |
| 75 | One paused for 30 s and woken | 2.5 s; 134 ms | 2.7 s; 96 ms | 2.2 s; 114 ms |
| 84 | `snapdisk gc`, in 54 and 38 s | 0.8 s; 127 ms | 1.2 s; 92 ms | |
| 122 | A snapshot of every volume, in 10 to 17 s | 0.7 s; 129 ms | 0.6 s; 76 ms | |
| 140 | 10% cut off from everything, then killed | 4.9 s; 149 ms | 3.9 s; 108 ms | 2.8 s; 162 ms |
| 164 | 3 to 4% cut off from servers and clients, but not the store | 4.7 s; 147 ms | 4.4 s; 103 ms | 3.2 s; 127 ms |
| 182 | Rolling restart of all, in 55 s | 3.7 s; 197 ms | 3.6 s; 157 ms | 0.7 s; 134 ms |
| 245 | Store outage of 30 s | 36 s; all stall | 35 s; 188 ms | 34 s; all stall |
| 310 | Read back | 179 GiB | 498 GiB | 169 GiB |

- In the first column, the lost servers' volumes resumed after about 3 s. The longer times in that row and the next are a backlog of less than 1% of the commits.
- `store` commits resumed within a second of the outage's end, and the median was back below 1 s after 26 to 30 s. The slowest volumes had not
  caught up when the load ended, 35 s after the outage.
- 97% of the `replicated` commits continued through the outage. It began while the last servers were restarting, and 17 had no replica set 5 s before it.
- A restart this fast leaves some servers with twice their share of volumes. Restart a few servers at a time.
- The run of 150 `store` servers at 24 KiB also read back all of its 493 GiB. Its slow machine's backlog of up to 20 s hides the failures' stalls.
- In virtual time, losing 15 servers that are neighbours in the ring stalls `store` volumes for 3.4 s, and `replicated` ones for 5.1 s after their set's return.
  Both tests `fleet_of_150_servers_survives_each_failure_*` therefore fail their limit of 3 s (commit `55d3a9f`). Some `replicated` commits also wait for the end of the store outage.
  See the [known issues](../docs/known-issues.md).

