# Benchmarks of earlier releases

The manual showed 165,000 cached reads a second, and cold sequential reads of 1,590 MiB/s, after the default had fallen to 500 and 245.
Those figures predated the confirmation of replies. [Benchmarks](../docs/benchmarks.md) now has only current figures with default settings,
and this entry keeps the older ones with their methods.

## Format 4 against the previous release

The release, `1360de2b`, and `0c55e445` ran alternately on one machine, the release first, each with its own generator and emulator.
The [method](../docs/benchmarks.md#method) is the manual's: 40 s for commits, 3 s for random requests, and 4 GiB for sequential ones.

| Figure | `1360de2b` | `0c55e445` |
|---|---|---|
| `reference --via gateway`: commit p50 ms | 67.0, 65.6, 65.0 | 65.2, 65.6, 65.3 |
| Commit p99 ms | 80.5, 76.9, 76.5 | 76.6, 77.3, 76.9 |
| Read p50 ms | 62.6, 62.3, 62.1 | 62.2, 62.6, 62.2 |
| PUTs a second | 94.7, 94.2, 94.2 | 94.3, 94.4, 94.5 |
| GETs a second | 50.1, 50.0, 49.9 | 50.1, 50.0, 50.3 |
| Cores | 0.38, 0.33, 0.30 | 0.31, 0.35, 0.32 |
| RSS MiB | 305, 304, 309 | 308, 314, 324 |
| `skewed --via gateway`: commit p99 ms | 80.4, 77.4, 77.0 | 77.1, 77.5, 77.2 |
| `reference`: commit p99 ms | 150.1, 147.1, 147.1 | 146.9, 148.1, 147.1 |
| `idle`: flush p99 ms | 103.2, 103.6, 103.2 | 103.3, 103.7, 103.5 |
| `idle --via gateway`: flush p99 ms | 52.6, 54.0, 52.7 | 52.7, 52.9, 52.5 |
| `replicated`, 120 volumes through gateways: commit p50 ms | 2.01, 2.10, 1.84 | 1.94, 2.21, 1.99 |
| Commit p99 ms | 5.39, 4.79, 3.10 | 3.49, 4.45, 3.59 |
| Read p50 ms | 0.84, 0.89, 0.79 | 0.82, 0.94, 0.86 |
| Cores of three servers | 2.58, 2.49, 2.31 | 2.39, 2.58, 2.53 |
| `random-read`: IOPS | 504, 502, 502 | 502, 505, 507 |
| Through a gateway | 502, 503, 495 | 504, 495, 506 |
| Through a gateway, `replicated` | 58,000, 63,100, 59,100 | 64,700, 56,600, 58,400 |
| `random-write`: IOPS | 495, 495, 495 | 495, 496, 493 |
| Through a gateway | 95,700, 86,300, 87,700 | 84,100, 76,300, 93,800 |
| `sequential-write`: MiB/s | 247, 247, 248 | 247, 247, 247 |
| Through a gateway | 1,113, 1,144, 1,094 | 1,109, 1,121, 1,131 |
| Cold `sequential-read`: MiB/s | 245, 244, 243 | 245, 244, 246 |
| Through a gateway | 245, 243, 241 | 243, 241, 246 |

Commit latency did not change measurably. The median of random writes through a gateway, which now hashes each write, is 4% lower,
and the median RSS under `reference --via gateway` is 3% higher. Both ranges overlap, so three runs establish neither.

## Method of the older figures

`scripts/run-benchmark WORKLOAD` on a 32-core AMD EPYC virtual machine, against the
in-memory emulator at 50 ms, over loopback, with default settings. Up to six workloads ran side by
side on separate cores, sharing one disk. Cells list all three runs in order; the first was the first
use of the machine's memory. Every read was checked. Nothing was measured on AWS.

Except in the next section, the figures below are from the release of commit `b6486e6` or earlier. They exclude the
copies of log entries, and the confirmation of replies, as `--trust-clock true` does.

## Confirmed replies

By default, the [confirmation](../docs/architecture.md#ownership) adds a round trip to each cached read, and to each unflushed write
of a plain connection. On a `replicated` volume, a plain connection also [waits for the store](../docs/nbd.md#abandoned-writes) before it overwrites another's write.
These runs are from commit `3c53216`, one workload at a time. The machine's host was contended in the third run of the first `replicated` row.

| Workload | Commit p50 ms | Commit p99 ms | Read p50 ms | Requests/s |
|---|---|---|---|---|
| `reference --via gateway` (20 s) | 65, 65, 65 | 76, 77, 77 | 62, 62, 62 | |
| `reference` (20 s) | 129, 129, 129 | 147, 146, 147 | 63, 62, 63 | |
| `reference --durability replicated --volumes 120`, three servers (15 s) | 1.79, 1.68, 2.03 | 53, 53, 65 | 0.61, 0.55, 0.66 | |
| The same with `--connections 1` | 1.56, 1.52, 1.71 | 2.88, 2.66, 3.03 | 0.51, 0.50, 0.55 | |
| The same with `--via gateway`, on four client cores | 1.67, 1.75, 1.88 | 2.84, 2.96, 3.12 | 0.73, 0.76, 0.80 | |
| `random-read`, depth 32 (3 s) | | | 64, 64, 65 | 505, 503, 495 |
| `random-write`, depth 32 (3 s) | | | | 495, 495, 484 |

### Entry copies

Each log entry is [stored twice](../docs/architecture.md#writes). In the runs above, one server sent 92 to 94 PUTs a second, and the three with `replicated`
volumes 50 to 58. Commit `b6486e6` sent 49 and 30 in alternating runs, and its p99 through gateways was 76 ms. In one run of 15 s with few
checkpoints, the copies raised a server's uploads from 187 to 342 MiB.

## Commits

The server has 2 cores. Runs last 92 s (`noisy` 35 s a phase, `idle` 12 s). The limit is one round
trip, 50 ms; with an entry every 23 ms it is a p50 of 62 ms and a p99 of 74 ms.

| Workload | p50 ms | p99 ms | Goal for p99 | PUTs/s | Cores | RSS MiB |
|---|---|---|---|---|---|---|
| `reference`: 40 volumes, 800 flushes/s | 65, 65, 65 | 83, 76, 76 | 80 | 49 | 0.29–0.34 | 423–429 |
| `skewed` | 65, 64, 64 | 88, 76, 76 | 80 | 49–50 | 0.28–0.33 | 458–482 |
| `reference --via gateway` | 66, 65, 65 | 82, 77, 76 | 80 | 49 | 0.26–0.32 | 369–398 |
| `reference` with TLS (90 s) | 64, 64, 65 | 76, 76, 76 | 80 | 49 | 0.31–0.33 | 424–430 |
| `reference`, 2% of requests 100 to 400 ms slower | 66, 65, 65 | 137, 133, 133 | 160 | 50 | 0.29–0.34 | 394–451 |
| `reference --volumes 160` | 65, 63, 63 | **384, 213, 193** | 85 | 79–80 | 0.91–1.05 | 557–566 |
| `noisy`: beside a bulk writer; p99 of the worst volume | 91, 73, 71 | **404, 195, 162** | 115 | 144–157 | 1.4–1.7 | 660–691 |
| `idle`: a flush | 51, 51, 51 | 52, 52, 52 | 53 | | | |
| `idle`: a flush and a FUA write | 103, 103, 102 | 104, 103, 103 | 106 | | | |
| `reference`, `--commit-mode checkpoint-per-flush` (40 s) | 205, 225, 219 | 424, 541, 566 | | 779–783 | 0.52–0.60 | 395–403 |

The two rows in bold miss their goals, and the cause is not established (`journal/commit-path.md`).
With a 60 s store outage during `reference`, RSS peaked at 333 to 366 MiB. RSS is still growing at the
end of these runs: one run of `reference` reached 641 MiB after 620 s.

## Replicated commits

These figures are for the [`replicated` class](../docs/durability.md); all others on this page are for `store`.
Three servers with 2 cores each share one machine and one disk ([all runs](replicated-latency.md)):

```sh
SERVER_CORES='0-1 2-3 4-5' STORE_CORES=... CLIENT_CORES=... \
    scripts/run-benchmark reference --durability replicated --volumes 120 --duration 92s
```

| Load | p50 ms | p99 ms | PUTs/s of each | Cores of all three |
|---|---|---|---|---|
| 120 volumes, 2,400 flushes/s (92 s, 40 s) | 1.20, 1.36 | 2.13, 2.52 | 10.6, 11.0 | 1.9, 2.0 |
| The same through gateways (15 s) | 1.92 | 3.24 | 10.8 | about 2 |
| 40 volumes, 800 flushes/s (10 s) | 1.19 | 1.85 | | 0.83 |
| The same on Ceph RBD from Debian 12: three OSDs, untuned | 5.27 | 11.05 | | 3.48 |

Each figure is one run. Ceph ran by `scripts/run-ceph-benchmark`, and its cores are those of the OSDs. Streaming
and fsyncing alone had a p99 of 1.1 ms on that machine. On [separate machines](fleet-with-slow-machines.md#scaling), the p99 misses its goal of 20 ms.

## Latency against cost

`--log-entry-interval` trades commit latency for PUTs. These are medians of three 40 s runs of
`reference`. The cost is for one server's PUTs in 30 days, at $0.005 for 1,000.

![Commit latency against PUTs a second](latency-against-puts.svg)

| Interval | 5 ms | 10 ms | **23 ms** | 50 ms | 100 ms | 250 ms |
|---|---|---|---|---|---|---|
| p50; p99 ms | 54; 58 | 57; 63 | 64; 76 | 83; 103 | 87; 120 | 119; 180 |
| PUTs a second | 206 | 106 | 49 | 26 | 21 | 14 |
| Dollars a month | 2,670 | 1,370 | 640 | 330 | 270 | 180 |

## Throughput

The server has 8 cores, the store 2 and the generator, with its gateway, 3. There is one connection. A
cold read follows a restart with an empty cache, and random requests run for 3 s. This section, the next
and the table of export kinds are commit `d3d12e6` on an EPYC of CPU family 25. They ran side by side,
after the machine's memory had been touched once.

| Workload | Direct | Goal | Through the gateway | With `--busy-poll 1ms` |
|---|---|---|---|---|
| Sequential write and flush, MiB/s | 1,179, 1,415, 1,564 | 800 | 829, 823, 831 | |
| The same with incompressible data | 1,064, 1,070, 1,149 | | | |
| The same with TLS | 741, 792, 792 | | | |
| Cold sequential read, MiB/s | 1,403, 1,532, 1,590 | 1,000 | 1,176, 1,281, 1,226 | |
| The same with incompressible data | 1,043, 1,044, 1,099 | | | |
| The same with TLS | 890, 893, 904 | | | |
| Warm random 4 KiB reads, 1,000 IOPS | **135**, 155, 165 | 150 | 96, **103, 110** | 107, 112, 137 |
| Random 4 KiB writes, 1,000 IOPS | **101, 109, 124** | 150 | **56, 67, 66** | **66**, 77, **77** |

The gateway's goal is 70% of the direct rate, and the runs in bold miss their goals.
`journal/small-requests.md` has the profiles.

| Limit | Cause |
|---|---|
| Small requests | One thread serves a connection, and needs about 6.5 µs for a read and 9 µs for a write. Against a server that only copies, the generator reaches 255,000 reads and 170,000 writes a second. |
| Small requests through the gateway: 67% to 71% of the direct reads, 53% to 61% of the writes | 32 requests wait for four thread wake-ups in each round trip. `--busy-poll` removes two. |
| Sequential writes through the gateway | It retains at most 128 MiB for two store round trips. With `--write-buffer 256MiB`, one run reached 1,066 MiB/s. |
| TLS | One thread of the generator encrypts or decrypts the whole connection, and is 80% to 90% busy. |

The generator's data is cheap to decompress. A block of a real file takes about 1.3 µs longer.

## An aged volume

A full 20 GiB volume after 2,000,000 random 4 KiB writes (`age`), which uploaded 0.55 bytes for each
byte written. `--compaction-rate 1KiB` keeps it fragmented. Each row starts with an empty cache, and the
small reads use a new fork.

| Workload | Result | Goal | GETs per read | KiB fetched per read | Peak RSS, MiB |
|---|---|---|---|---|---|
| `cold-start`: 1,000 dependent reads within 512 MiB | 2.4, 2.8, 2.5 s | 5 s | 5.0 to 8.5 | 383 | 311–325 |
| The same with a recorded working set | 0.55, 0.56, 0.62 s, after 0.15 s to connect | 1 s | 1.0 | 2.9 | 52–54 |
| `cold-start --span 20GiB --depth 32 --requests 2000` | 4.2, 4.3, 4.2 s; p50 52 ms | | 1.3 | 18 | 91–92 |
| `sequential-read` of 4 GiB, in 1 MiB reads | 1,056, 1,115, 1,032 MiB/s | 1,000 | 3.0 | 800 | 477–478 |
| The same on a new volume, from the table above | | | 0.26 | 540 | |

In 1.5 s runs, the aged volume served 75,000, 119,000 and 105,000 warm random reads a second, and
94,000, 100,000 and 116,000 random writes. Its map's decoded pages are limited to 48 MiB, a
[share of the memory cache](../docs/read-path.md#caches).

One 65 s run of `reference --existing` on 40 cold forks of that volume, with 2 cores and default settings:

| Commit p50; p99 | PUTs/s | Cores | RSS | Uploaded per byte written | GETs; KiB fetched per read |
|---|---|---|---|---|---|
| 64; 76 ms | 48 | 0.40 | 459 MiB | 0.9 | 0.53; 1.5 |

## Failover

Three servers, with `reference --via gateway --verify` on one of them. No request failed.

| Event | Longest stall of any of the 40 volumes |
|---|---|
| `kill -9` | 2.8, 2.2, 2.2 s |
| `SIGSTOP` | 2.7, 2.2, 2.1 s |
| `snapdisk drain` | 0.35, 0.31, 0.35 s |

## Peers

Against the two durable peers, snapdisk has the higher throughput in every workload below, and it
alone completes the reference load on 2 cores. **s3backer is ahead on median commit latency** at a
load that it can carry (59 ms against 68), since it never waits for a batch, and it is level on an idle
server. ZeroFS uses less memory and CPU under the reference load, of which it completes 5%.

**Method.** Three virtual machines (8 AMD EPYC cores each) ran every system one after another, each
machine in a different order. Cells list the three machines' results; ratios are taken within a
machine. `snapdisk store` has no multipart upload, so the common store is MinIO 2025-01-20 on tmpfs,
emptied for each system, behind a relay that holds each request for 50 ms. For commits the server
has 2 cores, the store 5 and the generator 1; in the other workloads they share all 8. snapdisk is
commit `0b6bffd` here and in the next two sections. Data is half-compressible, and every read is checked.

| System | Configuration |
|---|---|
| snapdisk | Defaults: 256 MiB each of write buffer and memory cache, 8 GiB of disk cache. Write-back exports. |
| ZeroFS 2.3.0 (`4eec8ec`) | Defaults: zstd-3, encryption, 1 GB of memory cache, 10 GB of disk cache. Telemetry off. Built with thin LTO and upstream SlateDB 0.16.0, since its own SlateDB revision was not available. |
| s3backer 2.1.6 (`76bab14`) | The nbdkit plugin, one process for each volume, 1 GiB of memory cache in total, no compression. 4 KiB objects; for sequential I/O 1 MiB objects and `readAhead=32`. 64 threads, except for commits (20 for each volume). |
| `nbdkit memory` 1.32.5 | One process for each volume. It saves nothing, and is a reference for the NBD path. |

```sh
# URIS lists the peer's exports. For snapdisk, --api URL --name NAME --keep replaces --uri.
snapdisk bench idle             --uri "$URIS" --duration 10s
snapdisk bench reference        --uri "$URIS" --duration 30s   # 40 exports; again with --rate 10
snapdisk bench sequential-write --uri "$URIS" --span 2GiB
# Restart the server with an empty cache.
snapdisk bench sequential-read  --uri "$URIS" --span 2GiB --existing
snapdisk bench random-write     --uri "$URIS" --span 128MiB
snapdisk bench random-read      --uri "$URIS" --span 64MiB     # again with --connections 4
```

### Commits beside the peers

| | snapdisk | ZeroFS | s3backer | `nbdkit memory` |
|---|---|---|---|---|
| Idle flush, p50 ms | 55, 55, 54 | 327, 325, 321 | 55, 55, 56 | 0.9, 0.9, 1.1 |
| Idle flush and FUA write, p50 ms | 109, 109, 109 | 654, 648, 643 | 110, 110, 110 | 1.1, 1.2, 1.4 |
| **Reference load**: commits a second, of 800 | 798, 798, 798 | 38, 40, 41 | 662, 592, 535 | 800, 800, 800 |
| p50 ms | 70, 70, 69 | overloaded | overloaded | 0.8, 1.0, 1.0 |
| p99 ms | 83, 82, 82 | over 30,000 | over 5,800 | 2.0, 3.1, 2.5 |
| PUTs a second | 49, 49, 49 | 13, 13, 14 | 3,933, 3,532, 3,206 | |
| Cores | 0.44, 0.43, 0.40 | 0.22, 0.23, 0.23 | 1.96, 1.93, 1.90 | 0.42, 0.49, 0.52 |
| Peak RSS, MiB (summed over processes) | 261, 266, 262 | 112, 112, 113 | 1,118, 1,093, 1,061 | 1,490, 1,493, 1,492 |
| **Half that load**: p50 ms | 68, 69, 68 | not run | 59, 60, 58 | not run |
| p99 ms | 80, 82, 79 | | 151, 102, 125 | |
| PUTs a second | 49, 49, 48 | | 2,377, 2,385, 2,417 | |
| Cores | 0.25, 0.30, 0.24 | | 1.25, 1.26, 1.29 | |

snapdisk completes 20 times as many commits as ZeroFS. s3backer is limited by its 2 cores, and sends
about 100 times as many PUTs for each commit. MinIO's own service time adds about 4 ms to snapdisk's
commits: on `snapdisk store` the same machines gave a p50 of 65, 66 and 66 ms and a p99 of 77, 78 and
78 ms. These runs last only one checkpoint period, so they understate the effect of checkpoints.

### Throughput beside the peers

The lower line of a peer's cell is snapdisk's result divided by the peer's.

| | snapdisk | ZeroFS | s3backer | `nbdkit memory` |
|---|---|---|---|---|
| Sequential write and flush, MiB/s | 721, 862, 944 | 157, 124, 147<br>4.6 to 7.0 | 504, 413, 254<br>1.4 to 3.7 | 1,118, 682, 812<br>0.6 to 1.3 |
| Cold sequential read, MiB/s | 1,138, 1,081, 1,244 | 365, 287, 294<br>3.1 to 4.2 | 689, 646, 675<br>1.7 to 1.8 | 1,704, 2,220, 2,075 (warm)<br>0.5 to 0.7 |
| Random write and flush, 1,000 IOPS | 107, 103, 112 | 3.8, 3.6, 3.7<br>28 to 30 | 9.5, 8.4, 9.8<br>11 to 12 | 39, 30, 35<br>2.7 to 3.4 |
| The final flush alone, s | 0.16, 0.16, 0.15 | 1.2, 0.8, 0.9 | 26, 27, 27 | 0 |
| Warm random read, 1,000 IOPS | 145, 120, 135 | 10, 11, 10<br>11 to 14 | 32, 27, 29<br>4.5 to 4.6 | 33, 32, 30<br>3.7 to 4.4 |
| The same over 4 connections | 107, 107, 123 | 39, 35, 37<br>2.7 to 3.4 | 86, 81, 85<br>1.2 to 1.4 | 93, 100, 94<br>1.1 to 1.3 |

Before its final flush, s3backer accepts 31,000 to 36,000 random writes a second. The peers gain from
more connections and snapdisk does not, so the ratios for one connection are the favourable case. On
`snapdisk store`, snapdisk wrote 852, 1,066 and 1,283 MiB/s and read 1,254, 1,118 and 1,400 MiB/s.
ZeroFS also encrypts its data, which snapdisk does not.

## Filesystem workloads

Extracting an archive or cloning a repository takes up to 1.4 times as long as on a RAM disk. Work that calls `fsync` pays one store
round trip for each flush and each FUA write, so a SQLite commit takes about 125 ms, or 240 ms with a rollback journal.

**Method.** ext4 on a 20 GiB volume, in the tests' User-mode Linux guest (kernel 6.1, one CPU, 2 GiB),
on the same three machines, with `snapdisk store` at 50 ms. `snapdisk attach` runs inside the guest;
`nbdkit memory` runs outside and is connected with `nbd-client`. System calls in this guest are very
slow, which inflates both columns: the added seconds carry over to a real host better than the ratios,
which would be higher there. Each command ends with `sync -f`, except for `mkfs` and SQLite.

| Seconds | snapdisk | `nbdkit memory` | Added | Ratio |
|---|---|---|---|---|
| `mkfs.ext4 -E lazy_itable_init=1` | 3.4, 4.0, 3.7 | 1.1, 1.2, 1.0 | 2.3 to 2.8 | 3.0 to 3.9 |
| `tar -x`: 10,471 entries, 176 MiB | 15.1, 18.4, 15.8 | 12.5, 15.1, 14.5 | 1.3 to 3.2 | 1.1 to 1.2 |
| `git clone` of a bundle: 501 files | 2.3, 2.8, 2.8 | 2.4, 2.3, 2.1 | -0.2 to 0.8 | 0.9 to 1.4 |
| `dpkg -i`: 4 packages, 2,442 files, 38 MiB | 34.3, 35.2, 34.7 | 21.8, 25.3, 23.9 | 9.9 to 12.5 | 1.4 to 1.6 |
| The same with `--force-unsafe-io` | 37.5, 33.1, 33.5 | 22.7, 25.4, 23.0 | 7.7 to 14.8 | 1.3 to 1.7 |
| 50 SQLite commits, `synchronous=full`, WAL | 6.7, 6.3, 6.3 | 0.6, 0.5, 0.5 | 5.7 to 6.1 | 11 to 13 |
| The same with a rollback journal | 12.7, 12.2, 11.8 | 0.9, 1.0, 0.7 | 11.1 to 11.8 | 12 to 17 |

A WAL commit is a flush and a FUA write, and a commit with a rollback journal is three flushes and a FUA write,
so 5 s and 10 s of those rows are the store's latency. `dpkg` causes about 250 PUTs, not one for each
file, and `--force-unsafe-io` does not reduce them. `e2fsck` found no error on a fork of the result.

### Starting a fork

A fork of that filesystem is attached and mounted. Then Python, from the volume, imports seven
standard modules; `git grep` and `git status` run; and `tar -d` compares all files. *Cold* is a
restarted server with an empty cache. The cells are the medians of three machines, in seconds.

| | Attach | Mount | Python | Git | Sum for each machine | Fetched | Compare all files |
|---|---|---|---|---|---|---|---|
| `nbdkit memory` | 0.3 | 0.3 | 2.7 | 1.2 | 7.1, 4.4, 3.6 | | 12.6 |
| Warm server | 1.0 | 0.3 | 3.2 | 2.5 | 7.2, 7.2, 5.7 | 0 | 38.5 |
| Cold, no recorded working set | 0.9 | 1.1 | 8.9 | 3.1 | 15.0, 14.5, 13.2 | 14 MiB | 40.1 |
| Cold, the fork's own working set | 0.8 | 0.4 | 3.7 | 2.2 | 7.6, 6.6, 7.1 | 11 MiB | 40.0 |
| Cold, the origin's working set | 0.9 | 0.4 | 4.0 | 2.5 | 7.5, 8.5, 7.6 | 11 MiB | 37.6 |

A recorded working set makes a cold start almost as fast as a warm one. An origin that was only written
has none, so **attach a template and start its programs once before forking it**.

The row without a working set predates the current prefetch rule, which shortened its Python step by
about a third on another machine (`journal/prefetching.md`).

Comparing all files takes three times as long as on the RAM disk even with a warm cache, so the store
is not the cause. Part of it is the gateway, which shares the guest's one CPU: on that other machine
the step took 11.2 and 12.1 s through the gateway, and 7.7 and 8.5 s with `nbd-client`.

### Reading a deep fork

1 GiB is written sequentially. Then, 100 times, the volume is forked and the fork receives 512 random
4 KiB writes. The control has the same writes in one volume, with a snapshot in place of each fork.
Each read follows a restart with an empty cache (`bench cold-start`, `bench sequential-read --span 1GiB`).

| | Sequential writes only | Control | Fork at depth 100 |
|---|---|---|---|
| Connect, ms | 156, 161, 156 | 156, 156, 156 | 157, 155, 154 |
| 1,000 dependent reads, s | 1.6, 1.6, 1.6 | 2.1, 1.9, 1.8 | 2.0, 1.8, 1.8 |
| GETs; MiB fetched | 157; 272 | 787 to 802; 325 | 808 to 831; 328 |
| Sequential read, MiB/s | 1,028, 1,278, 1,277 | 887, 924, 962 | 842, 861, 910 |
| GETs; MiB fetched | 1,098 to 1,211; 543 | 4,708 to 4,747; 649 | 4,919 to 5,204; 650 |

Fragmentation costs up to a third. Depth adds little to it, since a fork's map points directly at its
ancestors' segments.

## Commands and exports

**Method.** Two servers and `snapdisk store` at 50 ms on each of the same three machines. *Small* is a
1 GiB volume with 16 MiB of data, in a cluster with few others. *Large* is a 1 TiB volume with 4 GiB of
data and 100 snapshots, among 1,000 other volumes. The times are medians of nine runs of the command
(three from `volume export` on), and no run differs from its median by more than 10%. They include
about 5 ms for starting the process: `GET /v1/status` takes 53 ms and `GET /v1/volumes/NAME` 156 ms.

| Command | Small, ms | Large, ms |
|---|---|---|
| `status` | 58 | 59 |
| `volume list` | 111 | 418 |
| `volume show` | 162 | 215 |
| `volume create` | 264 | 266 |
| `volume fork`, of a snapshot; of a volume | 368; 368 | 370; 369 |
| `volume resize` | 213 | 213 |
| `volume move` | 370 | 372 |
| `volume restore` | 214 | 216 |
| `volume delete` | 160 | 162 |
| `snapshot create`, after 1 MiB of scattered writes | 215 | 222 |
| `snapshot list`; `snapshot diff` | 110; 110 | 111; 115 |
| `snapshot schedule` | 212 | 215 |
| `snapshot delete` | 161 | 163 |
| `attach --socket`, until ready; its exit | 318; 53 | 320; 54 |
| `volume export` | 357 | 20,770 |
| `volume import` | 722 | 8,093 |
| `check NAME --quick` | 784 | 1,613 |
| `check NAME` | 1,775 | 3,817 (a volume with 256 MiB) |
| `gc NAME` | 1,502 | 1,620 |
| `snapshot run-schedules` | 124 | 817 |
| `drain` | | 320 |

The commands that change a volume take three to seven round trips at either size. `check` is limited
by `--compaction-rate`. `volume export` runs at 197 MiB/s, the speed of the local disk: `dd conv=fsync`
reached 184 to 214 MiB/s.

Each export kind was measured with `snapdisk bench --uri` for 0.5 to 2 s, on one connection and 128 MiB of
cached data. Two servers, the store and the generator shared 7 cores. *Forwarded* is `NAME+TOKEN` through
the server that does not own the volume. The cells are the median and the range of three runs.

| | `NAME+TOKEN` | `NAME` | `NAME@SNAPSHOT` | Forwarded |
|---|---|---|---|---|
| Connect, s | 0.10 | 0.10 | 0.10 | 0.10 |
| 4 KiB read at depth 1, p50 ms | 0.12 | 0.12 | 0.11 | 0.22 |
| 4 KiB reads at depth 32, 1,000 IOPS | 130 (117-140) | 125 (125-127) | 132 (130-144) | 61 (60-63) |
| 1 MiB reads at depth 16, MiB/s | 1,569 (1,510-1,572) | 1,674 (1,386-1,688) | 1,577 (1,454-1,633) | 1,354 (1,309-1,359) |
| Write and flush, p50 ms | 51 | 52 | | 52 |
| The same and a FUA write, p50 ms | 103 | 103 | | 103 |
| 4 KiB writes at depth 32, 1,000 IOPS | 91 (79-97) | 0.5 | | 41 (40-41) |
| 1 MiB writes at depth 16, MiB/s | 1,250 (1,208-1,334) | 131 (131-132) | | 1,037 (1,017-1,062) |

`NAME` acknowledges a write only once it is saved, so its rate is the queue depth divided by the commit
latency. The gateway's throughput is under [Throughput](#throughput).

## Snapshots and maintenance

These predate format version 4. A repetition of the run with 40,000 volumes had not finished its fill after 14 minutes, beside two other loads, and was stopped.

### Full volumes

Servers have 2 cores of an AMD EPYC host, and the in-memory store has 50 ms of latency. A full volume has overwritten 1%
of its blocks on each of 60 days, and keeps 30 snapshots. [The journal](maintenance-cost.md) has the commands and every run.

| Operation | Result |
|---|---|
| `gc` of a full 20 GiB volume on a server without clients; it copies 7.5 GiB | 78 and 81 s, with 25,000 requests |
| `check --quick` of that volume | 19 and 21 s |
| `snapshot diff` of two of its days, with 52,236 ranges | 1.3 and 3.3 s |
| `gc` of 10,000 volumes, 20 of them full with 1 GiB, on four servers | 187 s; the reference load's p99 goes from 75.5 to 76.4 ms |
| 2,400 forks that are written and deleted at 10 a second, on four servers | Each is reclaimed about 15 s later; `volume list` stays at 0.12 s |
| 900 concurrent snapshots of one volume | 3 s |

### Many small volumes

`FULL_COUNT=0 scripts/run-history-benchmark` runs `snapdisk bench fill-history`, `maintain-history` and `forks`.
Each figure is from one run, with four servers of 2 cores each and an in-memory store with 50 ms of
latency, on 12 cores of a 32-core AMD EPYC host whose other cores were busy. The cluster held 40,000
volumes in families of 10, 1.2 million snapshots with differing contents, and 22 GiB. The servers
were restarted after the fill, and the three without the reference load had a 1 GiB disk cache.

| Operation | Result |
|---|---|
| `gc`, which deleted 10.9 GiB and copied 1.4 GiB | 350 s |
| Volumes and snapshots read and verified during and after that `gc` | 5,155, all correct |
| `snapshot run-schedules`, with all volumes due | 20 s |
| `volume list` | 14 s: one GET for each volume, 250 at a time |
| Store requests of an idle server (mean of the four, over 30 s) | 12 a second |

| `bench reference` on one of the servers | Commit p50 | p99 | p99.9 | Cores | Peak RSS |
|---|---|---|---|---|---|
| Alone, 100 s | 64.7 ms | 76.0 ms | 77.2 ms | 0.38 | 458 MiB |
| Then 520 s that include the listing, `gc` and schedules | 64.8 ms | 76.5 ms | 80.3 ms | 0.79 | 828 MiB |
| The 350 s of `gc` within those | 64.9 ms | 76.8 ms | 80.8 ms | | |
| Alone on an empty store, 620 s | 65.2 ms | 77.0 ms | 80.8 ms | 0.43 | 641 MiB |

The other three servers peaked at 498 MiB. Give a loaded server 1 GiB during a full `gc`.

With 50,000 volumes and a full `gc` in progress, `status`, `volume show`, `create`, `fork`, `restore`,
`delete`, and `snapshot create`, `list` and `diff` each took 0.06 to 0.4 s. For one volume with 30
snapshots, `gc` took 1.2 s and `check` 8.4 s.

Each of 100 snapshots and forks of a live volume follows an unflushed write to a random block:

| Volume | Snapshot p50 | p99 | Fork p50 | p99 |
|---|---|---|---|---|
| 1 GiB mapped | 208 ms | 211 ms | 362 ms | 368 ms |
| The same, 1,000 forks deep (on an overloaded host) | 257 ms | 279 ms | 411 ms | 433 ms |
| 1 TiB mapped, empty caches, writes anywhere | 360 ms | 415 ms | 514 ms | 569 ms |
| A fork of that volume, writes in its first 1 GiB | 258 ms | 309 ms | 413 ms | 464 ms |

These figures omit five round trips of a snapshot and five of a fork: two for the CLI's [proof of age](../docs/api.md#retries), one for the
record of its key, and two for the copy of the snapshots or for a fork's version records. The rest of a snapshot takes four, and a fifth if a leaf of the map is not cached. The
pages above the leaves are prefetched after a volume's first write, for up to 2 TiB of mapped blocks. 4,000 forks of one snapshot, 1,000 at a time, take 4.9 s.

The 1 TiB volume was on a single server with 4 cores. It holds one repeated nonzero byte, which takes
8.3 GiB in the store:

```sh
snapdisk volume create big-0 --size 1TiB    # prints the URI
qemu-img bench -f raw -t writeback -w -s 1M -d 16 -c 1048576 --pattern=1 URI
snapdisk bench forks --name big --existing --span 1TiB --burst 0
```

Stored bytes over unique live bytes, with nightly snapshots kept for 30 days, no compression and 1%
to 30% of a 16 MiB volume rewritten each day (in simulated time; the command is at the top of
`crates/maintenance/tests/life_cycle/history.rs`):

| Writes | On day 60 | Worst of days 61 to 150 | Bytes copied per byte written |
|---|---|---|---|
| Single blocks, uniform | 1.09 to 1.26 | 1.37 | 0.4 to 2.7 |
| Single blocks, skewed | 1.09 to 1.32 | 1.35 | 0.7 to 2.3 |
| Extents of up to 256 KiB | 1.06 to 1.17 | 1.22 | 0.5 to 0.8 |

## Gateways

The costs below come from a 32-core virtual machine whose CPUs were oversubscribed about twice by other work,
with the emulated store at 50 ms, over loopback. The load is `snapdisk bench reference --via
gateway --span 64MiB --verify`: 40 volumes on one of three servers, 800 flushes a second.

| Measure | Result |
|---|---|
| Memory per `--socket` attachment | 2.2 MiB proportional set size; 14 MiB resident, with the shared executable |
| CPU per attachment, at 20 flushes and 10 reads a second | 0.9% of a core |
| Added to the median flush (`bench idle`, 2 runs) | 0.2 to 0.3 ms |

Resuming and reloading, on an 8-core AMD EPYC virtual machine ([every run](gateway-resume.md#results)):

| Measure | Result | Command |
|---|---|---|
| Longest commit on ext4 when systemd's gateway is killed; 0.14 s without a fault | 0.64 to 1.80 s | `scripts/test-package` |
| The same during `systemctl reload` | 0.30 to 0.37 s | the same |
| Longest request on a socket during reloads: commits; sequential writes | 0.12 s; 0.33 to 0.47 s | `scripts/run-resume-benchmark stalls` |
| Median throughput relative to `--no-resume`: 4 KiB random writes; sequential writes | 97%; 120% | `scripts/run-resume-benchmark throughput` |

## The emulator

The table has the worst and best run, with client and emulator on one 32-core AMD EPYC virtual machine. Other work
kept its load average between 24 and 70, so the figures are lower bounds.

| store | load | PUT | GET |
|---|---|---|---|
| memory, no latency | 4 KiB, 256 at once | 22,000 to 56,000 a second | 38,000 to 118,000 a second |
| memory, no latency | 2 million objects of 64 bytes, 256 at once | 34,000 a second | 95,000 a second |
| memory, no latency | 8 MiB, 32 at once | 2.6 to 6.7 GiB/s | 1.6 to 9.5 GiB/s |
| memory, 50 ms | 4 KiB, one at a time | p50 50.8 to 51.0 ms | p50 50.8 to 50.9 ms |
| memory, 50 ms | 4 KiB, 3,000 at once | 20,000 to 23,000 a second | 35,000 to 52,000 a second |
| memory, 50 ms | 8 MiB, 64 at once | 1.7 to 3.9 GiB/s | 1.9 to 2.7 GiB/s |
| disk, 50 ms | 4 KiB, one at a time | p50 51.0 to 51.2 ms | p50 51.0 to 51.1 ms |
| disk, 50 ms | 4 KiB, 3,000 at once | 15,000 to 19,000 a second | 19,000 to 23,000 a second |
| disk, 50 ms | 8 MiB, 64 at once | 1.0 to 1.9 GiB/s | 1.4 to 3.9 GiB/s |

## A slow link to the store

These are simulated times, on a link of 1 Gbit/s to a store with 50 ms of latency, for eight volumes of 16 MiB
(`crates/server/tests/cluster/bandwidth.rs`, with and without its pacing):

| Longest commit beside | Default | `--background-bandwidth 100MB` |
|---|---|---|
| Checkpoints | 112 ms | 90 ms |
| Compaction | 77 ms | 63 ms |
| Cold sequential reads | 227 ms | 69 ms |

## Noisy neighbours

These predate format version 4.

`DURATION=20 scripts/run-isolation-benchmark` runs the reference load and another volume's cold reads beside each
neighbour, on a server with 2 cores of an AMD EPYC host and a store with 50 ms of latency. Each figure is one run:

| Neighbour | Commit p99, ms | Longest cold read, ms |
|---|---|---|
| None | 75, 76 | 102, 103 |
| 4 sequential writers | 76, 76 | 104, 105 |
| 4 cold sequential readers | 88, 81, 78 | 115, 108, 108 |
| Small cold reads on 160 connections at depth 128 | 75, 76, 76 | 103, 102, 102 |
| The same at depth 1,024 | 75, 75, 76, 76 | 102, 107, 104, 103 |
| 18,000 forks, 1,000 at a time | 84, 90 | 104, 105 |

## Throttling

These are from commit `81dc1b1c`.

| Writes a second allowed for each server | Busy servers on one partition | Commit p50 | p99 | Longest | PUTs refused |
|---|---|---|---|---|---|
| no limit | | 53 ms | 75 ms | 77 ms | 0% |
| 23 | 150 | 112 ms | 429 ms | 1.0 s | 12% |
| 12 | 300 | 206 ms | 546 ms | 0.9 s | 33% |

`throttled_servers_batch_more_and_keep_their_leases` prints these figures. It runs six servers of `store` volumes in virtual time, with a proportional
limit and 50 ms of store latency. None was fenced, and all data was read back. Amazon S3 itself was not tested.
