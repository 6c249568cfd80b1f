# Benchmarks after the peer confirmations

Superseded by [Benchmarks of three versions](benchmarks-of-three-versions.md).

**Problem.** [Peer confirmations](peer-confirmations.md) were measured on an unoptimized build and an overloaded machine. Those runs could not show whether the goals are met.

Release builds of `1360de2b` (old) and `605d731f` (new) alternated three times on an otherwise idle machine, by the [manual's method](../docs/benchmarks.md#method).
The comparison covers all changes between the two commits. The host withheld 1, 2 and 7 CPU seconds from the old runs, and 3, 2 and 40 from the new ones.
To fit the time, the old build wrote 1 GiB on the plain connection and read 1 GiB, instead of 4 GiB, and its cold start had 50 reads.

| | Old | New |
|---|---|---|
| `store`, gateways: commit p50; p99, ms | 70, 66, 66; 86, 77, 78 | 65, 66, 67; 77, 77, 80 |
| Read p50; p99, ms | 64, 62, 62; 81, 74, 74 | 0.85, 0.84, 1.11; 4.2, 4.7, 6.2 |
| PUTs; GETs a second; cores | 94–95; 59–62; 0.29–0.57 | 94; 7; 0.37–0.47 |
| `store`, plain: commit p50; p99, ms | 132, 129, 129; 158, 147, 147 | 123, 124, 124; **163, 163, 165** |
| Read p50; p99, ms | 64, 63, 63; 80, 74, 74 | 0.74, 0.71, 0.84; 4.3, 4.7, 5.2 |
| PUTs; GETs a second; cores | 94; 54; 0.35–0.42 | 94; **62; 0.47–0.55** |
| `replicated`: commit p50; p99, ms | 2.06, 1.97, 2.08; 6.3, 4.2, 4.8 | 2.01, 1.98, 2.42; 4.5, 4.0, 10.1 |
| Read p50; p99, ms | 0.83, 0.82, 0.86; 7.9, 2.1, 3.4 | 0.81, 0.83, 1.00; 1.9, 1.6, 4.5 |
| PUTs; GETs a second; cores | 18–19; 13–16; 0.74–0.91 | 18; 9; 0.75–0.90 |

The next table has ranges over the three runs, for a plain connection and then for a gateway.

| | Old | New |
|---|---|---|
| `store`: idle read p50, ms | 51; 51 | 0.30–0.33; 0.33–0.37 |
| Random reads, thousand IOPS | 0.5; 0.5 | 43–49; 44–51 |
| Random writes, thousand IOPS | 0.5; 72–88 | 36–43; 68–79 |
| Sequential write, MiB/s | 241–243; 1,148–1,185 | 1,436–1,493; 1,123–1,188 |
| Cold sequential read, MiB/s | 237–240; 237–241 | 1,474–1,616; 1,421–1,491 |
| Cold start, s | 3.1–3.2 for 50 reads | 3.6–3.9 for 1,000 reads |
| `replicated`: idle read p50, ms | 0.33–0.35; 0.35–0.41 | 0.32–0.34; 0.32–0.37 |
| Random reads, thousand IOPS | 43–49; 43–45 | 48–52; 47–49 |
| Random writes, thousand IOPS | 40–42; **96–100** | 42–45; **87–93** |

## What did not improve

- Plain `store` clients with four connections have a higher commit p99, more GETs and more CPU use than before. The likely cause is the
  [waits for overwrites](waits-of-several-connections.md), since the workload's Zipf offsets make its connections overwrite each other. No run isolated that cause, and one connection was not measured.
  The peers' confirmation of such clients' writes (`5588a0c2`) was reverted after these runs, so the new plain figures do not describe the release.
- A gateway's random writes to a `replicated` volume are about 9% slower. The cause is not known.
- `replicated` commits and their CPU use did not change measurably.

## Programs on ext4

| Seconds | Old | New |
|---|---|---|
| `store`: program starts | 22.3, 22.3, 22.2 | 1.05, 0.97, 1.17 |
| `store`: all steps without databases | not run | 4.33, 4.18, 4.81 |
| `replicated`: all steps | 4.68, 4.85, 4.48 | 5.01 (third run) |
| `nbdkit file`: all steps | 2.90, 3.22, 3.20 | 3.48 (third run) |

The script exited with status 32 after the first step of its `nbdkit` target in 4 of 12 invocations. All four ran beside a second invocation, with the new build.
That is the status of a failed `mount` or `umount`. The message was not kept, and the cause is not known.

The [device's readahead](device-readahead.md) was compared in separate runs of the new build, on `store`, beside the test of a slow server:

| Seconds | 128 KiB | 2 MiB (one run) |
|---|---|---|
| Program starts | 1.44, 1.53, 1.34 | 1.30 |
| Read of 128 MiB | 0.85, 0.80, 0.79 | 0.28 |
| All steps without databases | 5.46, 5.51, 5.19 | 5.32 |
| The same on `nbdkit file` | 3.02, 3.04, 2.88 | 2.79 |

The larger readahead makes the large read about three times as fast. The other steps show no clear gain.
