# Ceph RBD beside `replicated`

## Goal and method

The goal was half of a tuned Ceph's commit p99, at four times its commits for each core. `scripts/run-ceph-benchmark` ran Ceph 16.2 with three OSDs, and `scripts/run-benchmark` three servers,
in turn on the same three pairs of cores and the same disk. Each had `bench reference` with four plain connections for each volume, 5 s of warm-up and 12 s of measurement.
The generator, the store and `qemu-nbd` shared two further cores, which are not counted. **Builds kept the machine's other cores and its disk busy**, so all latencies are about four times
[those of a quiet machine](replicated-latency.md). Every read was correct.

Ceph's tuning: no debug logs, operation tracker or message checksums, one messenger thread, the settings for SSDs, and deferred writes up to 64 KiB, so that a write waits for one fsync.

## Results

Three alternating runs.

| System | Volumes | Commit p50, ms | Commit p99, ms | Read p99, ms | Cores of all three | Commits a second for each core |
|---|---|---|---|---|---|---|
| Ceph RBD | 40 | 35, 25, 20 | 410, 159, 76 | 127, 41, 21 | 3.34, 2.66, 2.54 | 239, 300, 314 |
| snapdisk | 40 | 8.9, 6.3, 7.8 | 44, 27, 31 | 13, 11, 11 | 1.18, 0.99, 0.93 | 677, 808, 859 |
| snapdisk | 160 | 13, 6.5, 7.5 | 68, 28, 30 | 44, 13, 14 | 2.35, 2.06, 1.91 | 1,359, 1,551, 1,674 |

With four times the load, snapdisk made 5.2 to 5.7 times the commits for each core, at 17%, 17% and 39% of Ceph's p99. So the goal is met on this machine.
The ratio of the p99 fell as the machine became quieter, and was not measured on an idle one. snapdisk's figures omit the CPU time of the store, to which it also uploads every write.

## A tuning that failed

Two operation threads for each OSD, one for each core, instead of the default 16: the p50 was 291 and 650 ms and the p99 about 2 s, on 2.6 cores in the first of those two runs.
Presumably those threads block on the disk. The untuned configuration was not run again, so the gain of the remaining settings is unknown.
