# Small requests: keeping every stage busy

## Problem

The goal for 4 KiB random I/O on one connection at depth 32 is 150,000 requests a second, and 70% of
the direct rate through the gateway. The gateway reached about 40%, and yet a profile showed its
seven cores 73% idle. Each stage handled all 32 requests before it wrote anything, so only one of
the generator, the gateway and the server ran at a time.

All figures are from `scripts/run-benchmark` with 4 server cores, 1 store core and 3 cores for the
generator and the gateway, in runs of 2 to 4 s. The machine's other cores were overloaded, and equal
runs differ by up to 20%, so a smaller difference between single runs proves nothing.

## Each change

Thousands of requests a second through the gateway. Each row adds to the previous one.

| Change | Warm reads | Writes |
|---|---|---|
| None | 67 | 51 |
| The server's end of the link wakes its sender without the scheduler | 60 | not run |
| It yields to the sender every 8 commands | 93 | 64 |
| The gateway yields to the link every 8 requests | 103 | not run |
| The gateway yields to the reply writer every 8 events | 111, 111, 98 | 75, 88, 85 |
| All of these, except the first | 91, 71 | 82, 76, 80 |
| All of these, with batches of 4 | 95, 106 | 77, 77 |

Waking without the scheduler gains nothing alone, and about a quarter for reads once the loop
yields. The gateway has one thread and no worker to wake, so it needs only the yields.

The result, `BatchLimiter` in all three loops, in alternating runs:

| | Gateway before | Gateway after | Direct | After, as a share of direct |
|---|---|---|---|---|
| Writes | 44, 46, 49 | 80, 71, 87 | 111, 120, 123 | 72%, 59%, 71% |
| Warm reads | 43, 41, 52 | 107, 104, 99 | 139, 138, 126 | 77%, 75%, 79% |
| Sequential writes, MiB/s | 795, 774, 716 | 779, 753, 746 | 1,170 | about 65% |

In one 8 s run each of the reference load through gateways, commit p99 was 76.7 ms before and
77.6 ms after, and the server used 0.34 and 0.36 cores.

## What failed

- **Yielding every 8 replies in the NBD client.** Direct reads went from 126 to 120 or 124, direct
  writes from 115 to 74 or 80, and reads through the gateway from 111 to 93. The generator used 1.2
  to 1.5 cores instead of 0.7 to 0.8: its load and its connection are two tasks, which the yield
  probably moves to two threads.
- **A single-threaded generator.** Direct reads: 127, or 129 with that yield, against 126.
- **Batches of 16 on the direct path.** Writes: 100 against 115.
- **Stopping glibc from returning memory**, on the guess that page faults limit the gateway's
  sequential writes: 815 against 805 MiB/s. The next guess, not tested, is the gateway's 128 MiB of
  retained writes, which allow 800 MiB/s if a bulk write takes 160 ms to become durable.

## Roofline of the direct path

150,000 a second leave one connection's task 6.7 µs, or 17,000 cycles at 2.6 GHz. An empty system
call takes 0.23 µs here, and a batch of 8 needs about three (poll, read, write): 0.1 µs a request.
A request's data is copied twice on each side, at 0.06 µs a copy in cache. So system call entry and
copies are not the limit. `perf` shows what is, in µs per request:

| Server, read | 8.2 | Server, write (without background threads) | 8.3 | Generator, write | 7.7 |
|---|---|---|---|---|---|
| LZ4 | 1.4 | Range maps | 1.6 | The checker's history | 2.3 |
| Unlocks with interrupts off (wake-ups) | 0.9 | Unlocks with interrupts off (wake-ups) | 0.7 | Generating data | 0.5 |
| CRC32C, the first access to the block | 0.85 | Clock reads | 0.1 | Wake-ups | 0.5 |
| Cache lookup | 0.8 | | | Clock reads | 0.2 |
| Overlay lookup | 0.3 | | | | |

The rest is spread over the TCP stack, allocation and many small functions. Clock reads, timeouts
and notifications were suspects, and none of them stands out.

**The direct path missed 150,000.** At that time:

- Reads are bound by the connection's task: depth 128 gives 136 against 134. Incompressible data
  gives 164. The generator's data repeats an 8-byte word, which `lz4_flex` expands byte by byte.
  Changing the data or the codec for that pattern seemed to improve only the benchmark.
- Writes need a faster generator and a faster server together: at depth 128 they reach 128, with
  the generator at 0.88 cores. `fio`'s NBD engine is slower than the generator (69 for writes, 90
  for reads), so it does not show the server's limit either.

## Second round

An otherwise idle 32-core virtual machine with an older EPYC (family 25, AVX2), whose memory had been
touched before. Three benchmarks ran side by side on separate cores, with 4 server cores for reads and
6 for writes. The variants alternated, in runs of 1.5 s. Equal runs still differ by up to 30% with the
server's thread saturated in each, so the host's other tenants matter. Thousands of requests a second:

| Direct | Warm reads | Writes |
|---|---|---|
| `nbdkit memory` (one run) | 73 | 40 |
| **The limit**: a C loop that copies to and from an array, and replies after 8 requests | 277, 256, 251, 254 | 162, 174, 175, 173 |
| Before | 100, 111, 103, 133 | 91, 91, 98, 101 |
| liblz4 for decompression (`caches.md`) | 138, 142, 184, 145 | |
| The generator's checker: one search for each edit, and no pruning before the first flush | | 109, 89, 104, 100 |
| And bitmaps in the overlay, instead of a range map with 262,144 entries | | 102, 102, 113, 105 |

Every read row includes one allocation instead of two for each cached block, which I did not measure
alone. The limit for writes is the generator's: it needs 5.8 µs for each on this machine, so even a
server that costs nothing has little margin over 150,000.

The server's connection still needs about 9 µs for each write, and its profile is flat. A local one
gave a fifth to sleeping and waking, a tenth each to the overlay and to allocating the payload, and a
twentieth to the batch's range map. Most of that is cache misses, which are slow here: the checksum of
a 2 KiB block takes 0.13 µs in the cache and 1.05 µs from memory. The next step would be to apply
writes on a second thread, which adds a wake-up for each batch, or to leave payloads in the socket's
read buffer, which the write buffer could not account for exactly. Neither was built.

| Through the gateway | Warm reads | Writes |
|---|---|---|
| With the changes above | 105, 88, 90, 90 | 52, 55, 58, 62 |
| The gateway never sleeps | 125, 117, 111, 122 | 68, 62, 71, 68 |

Neither the server nor the generator is saturated here: 32 requests wait for four wake-ups in each
round trip. So the gateway can now poll: after 16 sends with gaps below `--busy-poll`, until the next such
gap. That raises a busy gateway to a whole core. A commit has fewer sends, so the reference load does
not start it.

I first turned it on by default. But a thread that never sleeps loses the scheduler's preference. At a
load average of 78 on 32 cores, reads fell from 50 to 47, 31 and 26 with 250 µs, 500 µs and 1 ms, and
writes went from 33 to 35, 27 and 21 (one run each, with a debug build of the gateway). Hosts with tens
of sandboxes are often saturated, so it stayed off until it could detect that (`gateway-throughput.md`).

The guess about sequential writes through the gateway was right: 790 MiB/s with the default buffer and
1,066 with `--write-buffer 256MiB` (one run each). A bulk write takes two round trips to become durable.
The default stays, since a host locks that much memory for each busy kernel device.

### What gained too little

| Change | Result | Without it |
|---|---|---|
| Transparent huge pages in mimalloc, which add about 40 MiB of RSS | reads 199, 158, 148, 150; writes 123, 91, 113, 106 | reads 138, 142, 184, 145; writes 102, 102, 113, 105 |
| Thin LTO, whose build took as long and whose binary is 11% larger | reads 180, 135, 152, 168; writes 109, 97, 111, 96 | the same |
| 256 instead of 16 polls before a connection yields | reads 154, 144, 170, 136 | the same |
| Batches of 16 | reads 122, 114; writes 74, 84; gateway reads 59, 70 | reads 125, 119; writes 81, 88; gateway reads 105, 91 |
| A single-threaded generator that yields after 8 replies | writes 91, 99; gateway reads 89, 92 | writes 81, 88; gateway reads 83, 102 |
| mimalloc in the gateway | reads 93, 107; writes 69, 69 | reads 105, 91; writes 65, 67 |
| The gateway flushes after a sixteenth of its buffer | 802, 820 MiB/s | 787, 778 MiB/s |
| Loading each cache line of a block before its checksum | 1.01 µs | 1.05 µs |

The release profile therefore stays. I also started a build with fat LTO and one codegen unit. It had not
finished after 25 minutes at low priority on the loaded machine, so I stopped it. Its gain is unmeasured.

## Forwarded connections

In the final runs, forwarded 4 KiB reads reached 61 against 130 direct. An earlier version, on other
machines, had 84 against 115. Alternating on one loaded machine, the code before these changes and the
code with the forwarder's confirmations did not differ: 39, 37, 41 against 37, 42, 53 reads, and 32, 31,
31 against 27, 29, 42 writes. So the machine is the likely cause.

## TLS

One task encrypts and sends, and in the generator one task receives, decrypts and checks, at 0.8 to
0.9 cores. AES-GCM is only a tenth of either profile; the rest is copies and the socket. Moving 256 KiB
instead of 64 KiB in each system call changed sequential writes from 800 and 761 to 785 and 846 MiB/s,
and cold reads from 827 and 895 to 926 and 850. That is within the noise. An earlier pair of runs, with
512 KiB for sends, went from 704 to 815 and from 764 to 904.
