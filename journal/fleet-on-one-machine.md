# Fleets on one machine

Each figure is one run or one seed, unless it says otherwise. Virtual-time tests run with
`cargo test --release -p snapdisk-server --test cluster NAME -- --include-ignored --nocapture`.

## Failures of 150 servers in virtual time

`fleet_of_150_servers_survives_each_failure`: 6,000 volumes, about 20 minutes for each class. The longest commit, in seconds:

| Event | Limit | `store`, `a4b9319` | `store`, `b91d7cf` | `replicated`, `a4b9319` | `replicated`, `b91d7cf` |
|---|---|---|---|---|---|
| Kill | 3 | 0.9 | 0.8 | 0.6 | 0.6 |
| Pause | 3 | 2.3 | 2.3 | 1.9 | 1.8 |
| 15 lost for 8 s | 3 | **8.1** | **6.3** | **11.5** | 2.4 |
| 5 partitioned for 10 s | 5 | **10.1** | 4.0 | **17.9** | 3.3 |
| Rolling restart | 1 | 0.4 | not reached | 0.3 | not reached |
| Store outage of 30 s | 35 | 31.1 | not reached | 30.2 | not reached |

Only the paused and the partitioned servers were fenced. The runs of `b91d7cf` were cut after the partition. Only its
`replicated` run reached the read-back, which passed.

The test fails the servers with the most volumes, and after a takeover those are neighbours in the ring. A gateway had
learned eight neighbours, and four that hung used all of its concurrent calls for 10 s. Monitors looked past a member
only after its log was closed. `b91d7cf` spreads the learned addresses over the ring, counts a call only after the server's
greeting, and lets monitors look past unreachable members. They were not measured separately.
`volumes_recover_when_neighbours_in_the_ring_fail_together` (8 of 40 lost) went from 8.1 to 2.7 s. Losing 8 of 80, or
partitioning 5 of 125, did not reproduce the stall.

Neighbours also form replica sets. Since `b91d7cf` the test spares one member of each set, because volumes that lose all
three must wait. So the two `replicated` columns differ in their faults too.

Unfinished:

- **The `store` class still fails at 6.3 s.** The cause is not diagnosed. A guess: most of a closed log's 13 candidate
  successors are lost with it, and each search for them waits for its timeouts.
- In the outage, some `replicated` commits waited for all 30 s, although the p99 was 1 ms. The same happened with 30
  servers. A guess: those volumes were being rebalanced when it began.
- In the outage, each `store` server made 540 attempts a second, and each `replicated` one 260.

A profile of this test showed that each heartbeat of each gateway link scanned all members, for about a seventh of the
CPU time. The scan now stops at the eighth confirmed member. Its gain was not measured.

### At `a024a49d`

One run of each test, of about 60 and 75 minutes in a test build on a busy host. The longest commit, in seconds, less the absence of its whole replica set:

| Event | Limit | `store` | `replicated` |
|---|---|---|---|
| Kill | 3 | 0.9 | 0.6 |
| Pause | 3 | 2.4 | 2.2 |
| 15 lost for 8 s | 3 | **3.3** | **4.2** |
| 5 partitioned for 10 s | 5 | **8.0** | 3.4 |
| Rolling restart | 1 | 0.4 | 0.3 |
| Store outage of 30 s | 35, or 1 | 31.5 | **31.1** |

- **The `replicated` outage.** A fleet of 30 servers with a rolling restart and that outage had such a stall in two of seven runs, with two volumes each. The rebalancer was moving all four when the outage began, so this is
  [the window of a move](pauses-in-an-outage.md#still-open-an-outage-between-the-release-and-the-acquisition). One of them had just reached its target, but its gateway had yet to connect there. The large run's volumes were not identified.
- **The `replicated` loss.** Its longest commit took 15.4 s, which is the 12 s until the partition and that partition's own 3.4 s, as in [the smaller test](partition-after-the-restart-of-whole-sets.md).
- **The `store` partition is not diagnosed.** It took 3.0 s with 150 servers of 2 volumes each, and 3.9 s with 40 servers of 40 volumes, both right after a loss. So neither the fleet's size nor each server's load alone causes it.
  In the large run, commits had taken over 1 s until 2 s before the partition, against 9 s before it in those two.

## A shared write limit

15 servers with 40 volumes of 2 commits a second, on one shard with `prefix_length` 0, and two consecutive windows of 60 s.
350 writes a second is the share of 150 servers in S3's 3,500. These are the parameters to put into
`throttled_servers_batch_more_and_keep_their_leases`. A run with 150 servers was stopped for lack of CPU time.

| Writes a second | Entry interval | p50 (ms) | p99 (ms) | Longest (s) | PUTs refused | Waits for a lease | Fenced |
|---|---|---|---|---|---|---|---|
| 350 | fixed | 698; 780 | 7,594; 8,643 | 12.7 | 57% | 1,324 | 0 |
| 350 | backs off | 82; 82 | 271; 258 | 0.8 | 7% | 0 | 0 |
| 175 | fixed | 2,879; 3,152 | 30,081; 23,167 | 44.2 | 68% | 5,921 | 3 |
| 175 | backs off | 150; 151 | 964; 791 | 2.1 | 29% | 173 | 0 |
| 350, `replicated` | backs off | 1; 1 | 1; 1 | 0.002 | 0% | 0 | 0 |

Retries had backed off, but new entries kept their rate, and an entry counts only after all earlier ones. Now each
throttled write multiplies the interval by 1.15, and the exponent decays with a time constant of 5 s. Those constants
come from an estimate of the equilibrium, and no others were tried. Sporadic 503s also lengthen the interval; that cost
was not measured. At 175 writes a second, leases still lapse briefly.

## Idle servers

`cost_per_server` at `a4b9319`. The first row is the worst of four seeds.

| Volumes | Servers | Store requests a second, busiest server | Peer calls a second | Takeover of 40 volumes (s) |
|---|---|---|---|---|
| None; `store` for the takeover | 4, 100, 1,000 | 9.9, 9.9, 9.9 | 6, 6, 6 | 1.8, 1.7, 1.9 |
| `replicated`, separate failure domains | 4, 100, 1,000 | 11.8, 11.8, 11.8 | 10, 10, 10 | 1.9, 1.9, 1.9 |
| `replicated`, three failure domains | 4, 100, 1,000 | 11.8, 12.0, 14.5 | 13, 19, 18 | 1.9, 1.7, 1.6 |

`scripts/run-idle-fleet-benchmark SERVERS CLASS`, with a binary from before `4c193b2`, on 13 to 16 shared cores at a load
average of 40 to 450. These are means for each server. The last two rows use `VOLUME_COUNT=1 VOLUMES_PER_SERVER=4`, and
the others ran with rebalancing on.

| Volumes | Servers | Store requests a second | Sockets | MiB | Takeover after a kill; a pause (s) |
|---|---|---|---|---|---|
| None | 10, 50, 150 | 9.8, 9.9, 9.9 | 47, 38, 40 | 34, 35, 36 | |
| 40,000 detached | 10, 50, 150 | 12.2, 12.3, 11.7 | 84, 53, 61 | 43, 44, 49 | |
| And 40 attached each, `store` | 10 | 12.4 | 160 | 51 | 1.2; 2.1 |
| And 40 attached each, `replicated` | 10, 50 | 13.9, **16.1** | 185, 143 | 49, 51 | 0.8, 1.6; 1.7, 3.0 |
| 4 attached each, `store` | 10, 50 | 10.7, 12.1 | 45, 48 | 38, 42 | 1.1, 3.6; 1.7, 11.7 |
| 4 attached each, `replicated` | 10, 50, 150 | 12.1, 12.9, 11.8 | 53, 53, 56 | 39, 41, 46 | 1.6, 1.6, 0.4; 3.2, 5.4, 1.7 |

- In the last two rows, only the 150 servers ran alone. The others ran as four of six simultaneous fleets, so their times
  measure the overload.
- 16.1 is above the target of 15, and was not repeated. Moves and hedges may explain it. The expected steady rate is 14.4:
  9.9, 2.5 for maintenance, and 2 for the checks of the replicated log's state.
- All other attempts to attach volumes to 150 servers timed out or were stopped. Each gateway is a process, and the emulator starved.
- Each `snapdisk attach` reads the record of every gateway of its host. The script had left 11,000 stale ones, whose scans
  took much of the CPU. It now has its own state directory.
