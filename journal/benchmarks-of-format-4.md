# Benchmarks of format version 4 and of the commits around it

The manual had these figures. They were not measured again on the code of format version 5, except those that [its comparison](benchmarks-of-format-5.md) has.

## Method

A release build ran on a 32-core AMD EPYC virtual machine, against the in-memory emulator at 50 ms, over loopback. Each section names its commit.
Cells list all three runs in order, or their range. In the first runs the host withheld up to 185 CPU seconds from the machine, against 1 to 6 in the others.
`snapdisk bench` checked every read. Cores and peak RSS are those of the servers, without the gateways. Nothing was measured on AWS.

Unless stated otherwise, each cluster has three servers with 2 cores each. Up to three clusters ran side by side on separate cores. For example:

```sh
SERVER_CORES='0-1 2-3 4-5' STORE_CORES=6-7 CLIENT_CORES=8-13 \
    scripts/run-benchmark skewed --via gateway --durability replicated --volumes 120 --duration 25s
```

## Commits

These runs are of commit `6ea3714e`. Each server has 2 cores, and each volume makes 20 commits and 10 reads a second through its gateway, over four connections.
The three `reference` workloads ran side by side for 45 s, with 2 cores for each store, and 4 for each generator with its gateways.

| | `store`, 40 volumes a server | `store`, 160 on one server | [`replicated`](../docs/durability.md), 40 a server |
|---|---|---|---|
| Commit p50, ms | 66, 65, 65 | 70, 69, 69 | 1.96, 1.88, 1.83 |
| Commit p99, ms | 78, 77, 77 | 81, 81, 80 | 9.1, 4.8, 6.5 |
| Read p50, ms | 0.89, 0.80, 0.78 | 0.67, 0.62, 0.63 | 0.82, 0.78, 0.77 |
| Read p99, ms | 5.7, 4.6, 4.6 | 4.2, 4.1, 4.0 | 1.9, 1.8, 1.8 |
| PUTs a second per server | 94 | 112–113 | 14–15 |
| GETs a second per server | 7–8 | 8 | 9 |
| Cores per server | 0.35–0.42 | 0.85–0.91 | 0.65–0.77 |
| RSS per server, MiB | 309–347 | 500–515 | 329–375 |

A `store` commit needs one round trip of 50 ms. With a log entry every 23 ms, the lower bounds are a p50 of 62 ms and a p99 of 74 ms.
The runs cover at most one checkpoint period, so longer ones have more RSS, and `replicated` volumes more PUTs. [Separate, noisy machines](../docs/fleet.md) have a much higher p99.

Other clients and loads, at commit `a43bc3ed`:

| Commit p50; p99, ms | `store` | `replicated` |
|---|---|---|
| One plain connection for each volume | 65; 77 | |
| Four plain connections, which [wait for the store](../docs/nbd.md#abandoned-writes) after overwriting each other | 126–127; 146–147 | 1.6–1.9; 20–22 |
| A gateway with one connection | | 1.8, but 4.0 in the first run; 11.9, 3.7, 3.3 |
| A flush and then a FUA write, as in an ext4 `fsync` | 136–138; 150–164 | |
| Beside a bulk writer and a volume with 500 commits a second | 69–70; 85–87 | |
| An idle server: a flush (`store` on a sole server) | 52–53; 52–54 | 1.7–1.8; 2.4–2.7 |
| An idle server: 1 MiB and a flush | | 4.8–5.1; 8–10 |
| An idle server: 4 MiB and a flush | | 13–16; 26–27 |

## Density

These use `--file-like`, whose data compresses as slowly as real files.

| Volumes on each server | Duration | Commit p50; p99, ms | PUTs a second | Cores | RSS, MiB |
|---|---|---|---|---|---|
| 160 `store`, on a sole server, at `a43bc3ed` | 150 s | 77, 72, 72; 123, 85, 84 | 108–110 | 1.24–1.53 | 539–605 |

Beyond its capacity of about 240 such volumes, a server of commit `13000f03` completed 4,930, 3,940 and 3,310 commits a second for 320, 480 and 720 volumes, in [one run](checkpoint-scheduling.md#throughput-over-load).

On a busy machine, `replicated` made 5.2 to 5.7 times the commits for each core of a tuned Ceph RBD, at 17 to 39% of its p99 ([method](ceph-comparison.md)).

## Throughput

One client uses one volume over one connection, at commit `a43bc3ed`. Random requests have 4 KiB and run for 2 to 3 s. Sequential ones have 1 MiB, run at depth 16, and cover 4 GiB.
Cold reads follow a restart with empty caches. `cold-start` reads a volume after `age --size 1GiB --requests 100000`.

| Workload | Plain connection | Through a gateway | The same with TLS |
|---|---|---|---|
| Cached `random-read --depth 1`, p50 in ms | 0.36, 0.29, 0.35 | 0.46, 0.37, 0.39 | |
| The same, `replicated` | 0.37, 0.31, 0.33 | 0.42, 0.37, 0.36 | |
| Cached `random-read` at depth 32, thousand IOPS | 62, 59, 54 | 43, 58, 51 | 47, 45, 43 |
| The same, `replicated` | 46, 58, 58 | 59, 56, 58 | |
| `random-write` at depth 32, thousand IOPS | 34, 43, 42 | 66, 73, 82 | 66, 59, 64 |
| The same, `replicated` | 37, 52, 47 | 73, 84, 90 | |
| `sequential-write`, MiB/s | 740, 760, 767 | 603, 728, 812 | 704, 729, 722 |
| Cold `sequential-read`, MiB/s | 1,065, 1,277, 1,156 | 1,040, 1,238, 1,257 | |
| `cold-start`: 1,000 dependent reads, s | | 3.9, 3.7, 3.8 | |
| The same with a recorded working set, s | | 0.57, 0.65, 0.63 | |

A sole server on 8 cores reads a cold snapshot in 1, 4, 8 and 16 interleaved streams of 128 KiB requests at 856–930, 957–988, 1,015–1,030 and 1,025–1,049 MiB/s.

Except for a gateway's writes, each request waits for a [confirmation of ownership](../docs/architecture.md#ownership) from the server's peers.
On 2 cores, one thread compresses all segments, which limits sequential writes. With 6 cores at commit `605d731f`, they reached 1,436 to 1,493 MiB/s, or 1,123 to 1,188 through a gateway,
whose `--write-buffer` retains each write for two store round trips.

## Failover

`scripts/run-failover-benchmark` kills or pauses one of three servers under the even load, at commit `a43bc3ed`. No client saw an error.

| Longest commit, s | `store` | `replicated` |
|---|---|---|
| The server is killed | 0.62, 0.59, 0.62 | 0.84, 0.75, 0.78 |
| It is paused | 1.9, 2.3, 2.4 | 1.9, 2.0, 1.9 |

## An hour under load

Three servers of commit `a43bc3ed` carried 120 `store` volumes with the even load, one plain connection each and `--span 32MiB`, beside 10 forks a second that were written and deleted.
Each volume kept a snapshot of every 5 minutes for 10. The servers had 1 GiB of disk cache. They shared their cores with the store and the clients, on a machine that was busy with builds.

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|---|
| Commit p99, ms | 175 | 205 | 112 | 126 | 117 | 90 |
| Most RSS of a server, MiB | 614 | 652 | 681 | 651 | 659 | 657 |
| Most stored bytes, GiB | 6.0 | 7.9 | 8.7 | 8.2 | 8.2 | 8.5 |
| Objects at the end, thousands | 32 | 57 | 82 | 106 | 130 | 151 |

Memory and bytes are level, and the p99 does not rise. The objects are not level: each deleted fork left four small ones.

## Programs on ext4

[`scripts/run-filesystem-benchmark`](../docs/bench.md#programs-on-a-filesystem) ran at commit `605d731f` beside other workloads, on 4 cores for `store` and 6 for the others.
Times are in seconds. The `nbdkit` and `replicated` rows have one run, since the script failed on its `nbdkit` target in the other two.

| | Starts | git | grep | Build | Large read | SQLite | PostgreSQL | Total |
|---|---|---|---|---|---|---|---|---|
| `nbdkit file` | 1.06 | 0.80 | 0.23 | 0.60 | 0.20 | 0.34 | 0.24 | 3.48; 2.89 without databases |
| `replicated` | 1.19 | 1.57 | 0.56 | 0.66 | 0.28 | 0.45 | 0.30 | 5.01 |
| `store` | 0.97–1.17 | 1.68–1.88 | 0.49–0.53 | 0.78–0.91 | 0.24–0.31 | | | 4.33, 4.18, 4.81 |

## A slow server

At commit `605d731f`, six 2-core servers each carry 12 `replicated` volumes under `skewed`, through gateways with one connection. For 22 s, one server is stopped
with `SIGSTOP` for 300 ms of each second. Its volumes move to other servers, and their latency is normal again after 6 to 7 s.

| Commit p99, ms | The other servers' volumes | The slow server's volumes |
|---|---|---|
| Before, for all volumes together | 7.2, 5.9, 4.4 | |
| At first | 73, 74, 72 in the first 3 s | 285 to 495 in each second until the move |
| After 3 s | 5.5, 2.9, 3.4 | |
| After 15 s | 2.8, 2.6, 2.8 | 2.9, 2.6, 2.9 |

## Missed goals

| Goal | Measured |
|---|---|
| Plain `store` clients: a commit p99 of 80 ms, and 10 GETs a second | Met with one connection; 146 to 147 ms and 54 with four |
| `replicated`: a commit p50 of 1 ms and p99 of 2 ms, 0.35 cores, and 12 PUTs a second | 1.8 to 2.0 ms, 4.8 to 9.1 ms, 0.65 to 0.77 cores, and 14 to 15 |
| 400 `store` volumes on a server at 85 ms; 160 `replicated` ones at 5 ms | 160; fewer than 80 |
| A flush and a FUA write in 132 ms | 150 to 164 ms |
| A cached read: an idle p50 of 0.3 ms, and a p99 of 2 ms under load | 0.29 to 0.46 ms; 4.6 to 5.7 ms for `store`, and 1.8 to 1.9 ms for `replicated` |
| 100,000 IOPS at depth 32 | 43,000 to 62,000 reads, and 34,000 to 90,000 writes |
| Programs on `store` take 1.5 times as long as on `nbdkit file` | 1.7 times in the run with both figures |
| A snapshot in 300 ms, and a fork of a live volume in 600 ms | About 460 and 620 ms |

The journal has [a comparison with the first version and the previous release](benchmarks-of-three-versions.md), and
[figures of earlier releases](benchmarks-of-earlier-releases.md), with comparisons with ZeroFS and s3backer.
