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

**The direct path misses 150,000.**

- Reads are bound by the connection's task: depth 128 gives 136 against 134. Incompressible data
  gives 164. The generator's data repeats an 8-byte word, which `lz4_flex` expands byte by byte.
  Changing the data or the codec for that pattern would improve only the benchmark, so both stay.
- Writes need a faster generator and a faster server together: at depth 128 they reach 128, with
  the generator at 0.88 cores. `fio`'s NBD engine is slower than the generator (69 for writes, 90
  for reads), so it does not show the server's limit either.

Not tried: a hash table for the overlay's single blocks, whose gain is at most the 1.6 µs above, and
link-time optimization.
