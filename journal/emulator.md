# The S3 emulator

All figures are from a 32-core virtual machine whose load average was 24 to 70 from other work.

## One fault model
The HTTP service and the simulator share one injector. It draws a plan for each request (when it is applied, what the
response is and when, whether a copy is applied later) and applies it in a task of its own, so that a cancelled
request still takes effect. A request is applied after half of the latency, so the disk's sync overlaps the other half:
a 4 KiB PUT on disk takes 51.0 ms, against 50.9 ms in memory.

## Precise latency
Tokio's timer rounds up by 1 to 2 ms, and an idle flush has 3 ms to spare. A timer thread brings a request to 50.8 to
51.0 ms as the client sees it. Without added latency a request takes 0.16 ms; the rest is presumably the wake-up of
idle threads. Subtracting a constant was rejected, since a store that answers early would flatter every benchmark.

## On disk
A file per object needs a scan of millions of files at start and a sync per small object. A database alone reads a
whole 8 MiB value for a 4 KiB range. So redb holds the keys and objects up to 15 KiB, larger contents are files, and
one thread commits all waiting writes in one transaction: 15,000 to 19,000 small PUTs a second, and 1.0 to 1.9 GiB/s.
A test kills the process under load five times. Power loss was reasoned about (content, directory, then transaction
are synced in that order), not tested.

## A wrong guess: lock contention
Small PUTs were slower than GETs, which suggested the in-memory store's single lock. Spreading the keys over 32 locks
changed nothing. Thousands of 4 KiB PUTs a second, run alternately: one lock 32.7, 21.7, 26.7; 32 locks 30.2, 26.2, 23.3.
The change was dropped. The machine's load dominates: the single lock reached 55.9 at a load average of 24.
