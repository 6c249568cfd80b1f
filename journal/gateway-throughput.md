# Throughput through a gateway with TLS

## Problem and result

The goals are 1,000 MiB/s of sequential writes, and 120,000 writes and 130,000 warm reads of 4 KiB a second at depth 32.
**Both write goals are missed, and reads reach theirs in one run of three.**

Alternating runs on an idle 8-core EPYC virtual machine, each version with its own generator. "After" is `6b2b718` with two later
changes: only busy request threads are pinned, and background threads yield only beside replicas.

```sh
export SERVER_CORES=0-7 STORE_CORES=0-7 CLIENT_CORES=0-7
TLS=1 scripts/run-benchmark sequential-write --via gateway
TLS=1 scripts/run-benchmark random-write --via gateway --duration 3s    # and random-read
```

| | `9dea559` | After |
|---|---|---|
| Gateway, sequential writes, MiB/s | 675, 593, 643 | 760, 814, 785 |
| Gateway, 1,000 writes a second | 66, 71, 60 | 84, 81, 93 |
| Gateway, 1,000 reads a second | 95, 103, 105 | 117, 133, 120 |
| Direct without TLS, sequential writes | 1,246, 1,048, 1,253 | 1,127, 1,107, 1,131 |
| Direct, writes | 112, 107, 118 | 134, 116, 120 |
| Direct, reads | 162, 170, 180 | 157, 156, 187 |
| Direct, cold sequential reads (another machine, `6b2b718`) | 1,569, 1,511, 996 | 1,589, 1,531, 1,035 |
| `reference` for 10 s on 2 cores: p99 ms; cores | 76.3, 76.3, 76.2; 0.30, 0.29, 0.28 | 76.2, 75.7, 75.8; 0.33, 0.26, 0.28 |
| With 160 volumes for 35 s, always pinned | 77.9, 79.7, 80.8; 1.02, 1.09, 1.09 | 77.9, 78.7, 77.5; 1.08, 1.20, 1.10 |

Direct sequential writes were also lower on the other machine (1,261, 1,223, 1,053 against 1,197, 1,132, 765), so they have probably
lost 5% to 10%. The cause is not established. There, gateway reads were 149, 119, 98 against 144, 144, 27, and direct reads 170, 180, 138
against 209, 202, 102. Its host was presumably contended in the third round: a repetition showed up to 4.8 s of steal time in a run, with both
versions as low as 15, and was discarded.

## Roofline

All figures from here on are from six cores of a machine whose other cores were overloaded. Equal runs differ by 20% or more.

| µs for each request, before | Generator | Gateway | Server's request thread |
|---|---|---|---|
| Read | 6 | 9, of which the kernel has 70% | 11 |
| Write | 9 | 9 | 15 |

AES-GCM takes 0.4 µs at each end, and CRC32C 0.1 µs in the cache, so neither is the limit. Sending a batch to a sleeping peer takes 15
to 30 µs, and the peer then needs about as long to start. At depth 32, 120,000 a second allow a round trip of 267 µs. A batch of
8 writes now takes about 50 µs in the generator, 80 µs in the server and an estimated 70 µs in the gateway, before two wake-ups
and any queueing. The server's largest items are copies into cold memory (10%), waking the gateway (10%) and the overlay (8%).

A MiB of sequential writes takes 1.5 ms in the gateway: 0.6 ms to receive it and copy it to the write ring, and 0.9 ms to encrypt and
send it, two thirds of that in the kernel. The server's request thread needs 0.85 ms. So one TCP connection is near its limit at both ends,
and more needs several links, which was not built.

## Each change

| Change | Without | With |
|---|---|---|
| A batch of 8 restarts after each wait, so that no stage splits the previous one's batches | reads 115, 123 | 131, 129 |
| That, polling through gaps of 250 µs, reads without the block cache, and the changes in `volume-density.md` | reads 74, 94; writes 26, 55 | 131, 129; 58, 50 |
| Polling through gaps of 1 ms, and a generator on one thread that sends after every 8 replies | writes 58, 50 | 88, 71 |
| The gateway's heap is not trimmed after each burst | 375 MiB/s | 565 |
| A second thread sends full batches | 550, 568, 549, 634, 556, 542 MiB/s | 642, 475, 589, 688, 652, 603 |
| It takes its next batch itself (idle machine; the left build also still trims its heap) | 729, 815, 759 MiB/s | 803, 819, 839 |

**Part of the gain for small requests is the generator's.** A trace showed it answering 16 to 24 replies at once, while both other stages slept.
Those pauses also switched polling off, and the two changes were not measured apart.

**Polling is now on by default.** The gateway compares its CPU time with the clock, and stops polling while preemptions take more than a
sixteenth. Beside 8 busy loops on 6 cores it read 17, 18 and 27 thousand blocks a second, and `9dea559` without polling 20, 20 and 17.

**The buffer is 192 MiB**, since 1,000 MiB/s for about 155 ms do not fit into 128. Its gain was not measured alone, nor was that of a
1 MiB send buffer for Unix sockets.

## The suspected regression of warm reads

An earlier comparison gave 190, 174, 148 at `9dea559` against 133, 139, 115, and the request budgets and the usage meter were the suspects.
It did not reproduce: 173, 146, 123 against 128, 146, 121 at `d1e017c`. The two profiles are nearly equal, with about 1% in those functions.
Both spent a fifth of their time in the block cache, on blocks whose extents were in memory anyway. With a disk cache, such a
block is now read from its extent and not copied. That lowered the benchmark's RSS from about 205 to 150 MiB; a gain in speed is within the noise.

`ByteBudget` remains beside `FairBudget`. It is a short wrapper of a semaphore, and its callers have no tenant to name.

## What failed

| Option | With | Without |
|---|---|---|
| The server polls too | writes 66, 63, 64; reads 113, 119, 108 | 73, 77, 79; 136, 122, 122 |
| Batches of 11; of 16 | reads 107, 120; 69, 73 | 131, 129 |
| Reno instead of BBR, on the guess that pacing delays a batch | writes 63, 61 | 57, 59 |
| Transparent huge pages | reads 68; writes 46 | 77; 51 |
