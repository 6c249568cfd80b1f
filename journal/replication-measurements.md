# Measurements of the replicated class

The store is the emulator at 50 ms. Every read was checked. "Separate machines" are virtual machines of 4 cores with the server pinned to 2,
at least 2 ms apart; their network runs through tunnels on the same cores, and their speeds differ by up to a factor of 2.

## The first version (70a956f, one run each)
| set-up | p50 ms | p99 ms | notes |
|---|---|---|---|
| three servers on one machine of 8 cores, 120 volumes, 20 s | 2.00 | 13.5 | 12.0 PUTs a second and 0.68 cores each; the generator's own lateness had a p99 of 3.6 ms |
| the same with 40 volumes, 10 s | 1.78 | 5.7 | |
| six separate servers, 240 volumes through gateways, 30 s | 10.5 to 14.1 | 34 to 47 | ranges over six generators; a flush waited 6.4 to 8.5 ms in the server on average; 29 of 154,000 commits used the store |

A probe that only streams and fsyncs records gave a p50 of 3.0 to 3.2 ms and a p99 of 68 to 96 ms on those six machines. Its processes did
not start together and two of them failed, so it is not a usable limit.

## Both classes on four separate servers (ede399e, alternating runs of 25 s through gateways)
Ranges are over four generators.

| class | p50 ms | p99 ms |
|---|---|---|
| `replicated` | 16 to 21, 14 to 17, 21 to 26 | 45 to 62, 69 to 84, 79 to 96 |
| `store` | 75 to 82, 77 to 82, 75 to 79 | 91 to 106, 99 to 108, 92 to 151 |

No stage was timed, so it is unknown why the replicated tail is long, and why it grew from run to run. Three of four members was not tried.

## A store outage of 60 s under the reference load (one run each)
| commit | set-up | longest commit | peak RSS |
|---|---|---|---|
| ef77a28 | three separate servers, gateways | 1,217 ms | 993 MiB, the final verification included |
| d50d09e: eviction from 16 MiB, and a paced backlog | three servers on one machine, direct | 486 ms | 787 to 848 MiB; 963 with the verification |

The set-ups differ, so this does not measure that change. In the first run, the slow seconds began when the write buffer was full, and
again while the backlog was uploaded.

With one of three separate servers killed under 90 volumes (ef77a28), the longest commit took 3.4 s.

## The fault test on separate machines
Three servers, 150 s: a power loss of all three; the same after 3 s without the store; then two machines destroyed, after 2 s without the store.

- At ef77a28 the run ended with a timeout. The destroyed machines were not replaced, and a refusal check waits for the address that it chose.
  No reply had been wrong, and `check` found no problem.
- At ede399e, two empty machines took over those addresses about 80 s later. The run passed with 184,870 checked replies and 108 verified snapshots.

## The cost to the default class (9dea559 against d7ae2ca, alternating; the third runs had a contended host)
| | 9dea559 | d7ae2ca |
|---|---|---|
| `reference`, 20 s: p99 ms | 75.4, 75.9, 75.8 | 75.8, 75.8, 76.4 |
| server cores | 0.21, 0.24, 0.24 | 0.26, 0.24, 0.27 |
| 4 KiB writes through a gateway, thousands a second | 66, 65, 59 | 61, 67, 53 |
| sequential writes through a gateway, MiB/s | 836, 821, 825 | 834, 847, 810 |
| **warm 4 KiB reads, thousands a second** | 190, 174, 148 | **133, 139, 115** |

The reads have regressed, and were not profiled. Each now passes a meter and a fair budget, and most use the shared budget, since a
connection's own holds only four.
