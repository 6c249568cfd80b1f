# The fleet: 150 servers on separate machines

The current results are in [docs/fleet.md](../docs/fleet.md). [The first runs](fleet-first-runs.md) define builds A to D. The first three
sections are about build A.

## Bytes per commit

The first run, 10 servers on 2 shards at 24 KiB, had a p99 of 96 ms. Two repetitions had 4.0 and
7.2 s, and 50 servers on 10 shards had 35 s. In each, one shard's intake fell from about 100 MB/s
to 50 to 85 MB/s while its machine used more CPU time.

| Guess | Test | Result |
|---|---|---|
| The emulator waits for the host to provide fresh memory | A first touch ran at 230 MiB/s for each thread. After touching 27 GiB of each shard's machine in advance, most ran at 1,500 to 2,300 MiB/s | The next run, of 150 servers, still failed |
| One thread of the emulator is saturated | `top -H` showed its main thread at 99% | A misreading: `/proc` showed the load spread over all workers |
| The machine's network path is saturated | At 60 to 170 MB/s, its two single tunnel and relay processes used 0.3 to 0.45 and 0.4 to 0.7 cores; in a collapse both approached 1 | The likely cause. Its capacity varied, and was not measured alone |

A log stays on one shard, so 150 logs on 30 shards are uneven: the busiest received 170 MB/s and
the idlest 20. The 150-server runs therefore write 4 KiB for each commit.

## A slow shard collapses under takeovers

150 servers at 24 KiB did not merely slow down. After 28 s, leases on the saturated shards expired.
Each volume of a closed log chooses its own new owner, and each new owner reads all of the log's
indexes, 128 at once, from that same shard. More leases expired: at least 36 servers were fenced within
a minute. Four shards each sent 5.8 to 8.9 GB in that time, at 40 to 100 kB for each GET, while their
intake fell to 1 to 30 MB/s. One had 10,000 connections, since a timeout closes a connection and the
retry opens another. One of the four had recovered when the run was stopped.

The 30 s store outage at 4 KiB ended with the same signs on four shards: 15 to 64 MB/s sent, and 17
to 72 PUTs a second instead of about 245. 28 servers were fenced in the 50 s after it. It came right
after the rolling restart, whose cold caches turned 60,000 reads a second into GETs, and the outage
into 220,000 attempts a second.

| Option | Effect | State |
|---|---|---|
| Read the last 64 KiB of an entry with an index and 8 KiB of others, instead of 256 and 16 KiB, and the exact length if that is too short | 16 survivors of one server at 24 KiB, on one busy machine: the store sent 16 MB in the first 3 s (one run), instead of 34 and 42 MB | Done. It gains little at 4 KiB, where entries are small |
| Give a closed log's volumes to at most 10 servers | One kill at 4 KiB had cost 286 MB and up to 7,800 GETs a second on one shard, above S3's limit for a prefix | Done; see [below](#shorter-takeovers) |
| Limit requests in flight for each shard, and lower the limit on timeouts | Addresses the collapse itself | Done; see [below](#congestion-control) |

## A minority evicted healthy servers

Five of 150 servers were cut off from the other servers and the clients, but not from the store.
They were evicted, as designed. Within 8 s they had then evicted five healthy servers.

Two of a member's three monitors suffice for an eviction, and in a large ring two neighbours can
both be in a small minority. Their former incarnations, which are still members and whose addresses
still answer, make that likelier: each of the five victims was close in the ring to one.

A server now evicts only if it reaches a third of 16 evenly spaced members. The pings overlap the
vote, so an eviction takes no longer. A third rather than a majority keeps the behaviour of small
clusters, whose clients may be on either side. The sample is fixed, since a random one would
eventually pass. `small_partitioned_group_evicts_no_server_of_the_majority` covers it in virtual time.
That sample has since replaced the monitors as the voters.

## Congestion control

### The design

| Question | Options | Choice |
|---|---|---|
| What is the signal? | Timeouts come after 2 s, when the lease has gone. Latency above the lowest seen mistakes a store that became slower for a full one | An attempt that fails or takes a quarter of its timeout |
| When to react? | On each such attempt: a 2% tail would keep cutting the limit of a cold read | When they are 30% of a moving average of 16 attempts on the shard |
| What is limited? | A limit of requests in flight does not slow attempts that fail at once | The permit is held through the backoff |
| Priority | One queue with priorities, or a limit for each class | A limit for each class and shard. Leases and log entries are exempt |

Reading the renewal loop showed a second cause. It cancelled each attempt after 1 s. If that attempt had been
applied, the next needed a PUT (412) and a GET within 1 s, so on a store with 600 ms of latency, which a lease
survives, no renewal ever completed again. The first attempt now keeps running beside the later ones.

### Reproducing the collapse

This succeeded only in part. The chain of takeovers never appeared with 6 to 30 servers.

| Store model | Without the limits | Lesson |
|---|---|---|
| Shared bandwidth with an unbounded queue; 6 to 12 servers on 1 to 4 shards of 3 to 10 MB/s | Stalls of 50 s to over 120 s at the lowest bandwidth, but with one of three seeds it recovered sooner than with the limits | That was overload, not collapse. All requests are equally slow, so monitors see an outage too and fence nobody |
| The same with losses and retransmission timeouts, and caches so small that reads miss | A backlog of commits behind reads, and one false takeover in two of five seeds | This is the CI test |
| 10 machines on one 3-core shard, build B | No collapse: longest commit 33.4 s, 11,500 attempts a second. Also 2.7 s for a kill and 5.2 s for a partition | Ten servers cannot queue enough on a shard |
| The same, capped at 320 Mbit/s each way | The steady load already reached the cap, so neither B nor C cleared its backlog | Chosen too low |
| 12 processes on one machine, 3 shards of 8 MB/s | Void: other work raised the load average to 260, and the generators were 300 ms late. Longest commit 77 s for B and 56 s for D; neither cleared its backlog | |
| 8 processes, 2 shards of 10 MB/s, at a load average of 150 | Still 25 s behind, 45 to 75 s after the outage. Build D caught up | In both, the outage began before one or two servers had exited |

### What each change gains

The CI test's fleet with seed 1. One seed says little about the smaller differences.

| Removed | Median commit in the 60 s from the outage's start | Longest commit in the next 30 s | Fenced |
|---|---|---|---|
| Nothing | 6.0 s | 3.6 s | 0 |
| The limits | 11.7 s | 2.2 s | 0 |
| The uncancelled renewal | 6.5 s | 11.4 s | 0 |
| New jitter for late checkpoints | 6.0 s | 3.6 s | 0 |
| All three | 20.8 s | 31.9 s | 1 |

The jitter has no effect there. It was added because runs with larger commits stalled for 4 to 5 s about 30 s
after they had recovered, when all checkpoints that had ended together were due again. It was not measured alone.

The capped run of build C showed that checkpoints never yielded: with one shard, the floor of 8 segment uploads
equalled the number of background checkpoints. The floor is now 1, a slow log entry lowers that limit, and
rebalancing and speculative prefetching stop. With 30 servers on 3 shards of 5 MB/s, that cut the p99 before any
fault from 218 to 79 ms, and the longest commit after the recovery from 1.8 to 1.0 s. With 16 servers whose 24 KiB
commits exceed 2 shards of 8 MB/s, the last 30 s had a median of 9.0 s instead of 2.7 s (37 s without any limits),
and a maximum of 44 s instead of 78 s. The capped machines were not run again.

## Shorter takeovers

| Step, in round trips | Before | Now |
|---|---|---|
| CAS to `Sealing`, LIST, seal, CAS to `Closed` | 4 | 3: the LIST runs beside the first CAS |
| The monitor that sees the closed log first is not the first in rank | up to 1 s | 0: all choose the same owners, so none has to wait |
| Read the manifest | 1 | 1 |
| The new owner reads the manifest and the log state again | 2 | 0: both come with the request |
| LIST 30 s of entries | 2 | 1: the pages' first keys are known |
| Read the indexes; CAS the manifest | 2 | 2 |

- A watcher that saw `Sealing` used to help, and lost each CAS at two round trips apiece. It now polls for 500 ms first.
- Each monitor read the whole log again on every attempt to reclaim it, about seven times. It now reads it twice.
- With 8 successors instead of 10, three failures in a cluster of 30 gave some servers over 3 of their 30 volumes.
- An evicted server learns of it at its next renewal, and now closes its own log, which saves the others most of the
  lease wait. Recovery from an eviction went from 4.1 to 4.6 s to 2.8 to 3.0 s in virtual time.
- A server that is cut off with two of its three monitors could not be evicted until they were. That probably was
  the 6.8 s at 150 servers. The 16 sampled members now vote.
- Not built: reading the indexes during the lease wait, and one reader that sends each new owner its records.

## Mistakes in the method

- `snapdisk bench` printed no report when it failed, so the timeline of the outage at 150 servers was lost. It does now.
- One start of 10 machines was wasted, because the generators began before the servers listened.
- The 50-server run kept the restart interval of the 150-server run, which is three times the rate for its size, and
  started the outage before the restart had ended. Its budget ended before the read-back did.

## Both classes at 24 KiB

| Run | Commit | What it showed | Change |
|---|---|---|---|
| 9 servers, `replicated`, all failures | f95afca | Longest commits: 0.9 s for a kill, 2.5 s for a pause, 3.3 s for a partition, 114 ms in the outage and 610 ms after it | |
| 51, `store` | adf07ef | `gc` checkpointed all 2,040 volumes at once, just after 745 scheduled snapshots. It took 8 s, and the p99 of a second reached 2.1 s. | Jobs checkpoint busy volumes in turn. At 150 servers `gc` then took 38 to 62 s, and left the p99 unchanged. |
| 150, `replicated` | 0efc964 | In the rolling restart, concurrent drains gave one restarted server 115 volumes. | A drain samples again for each batch of 16. The largest count after the restart fell from 109 to 85 and 77. |
| 150, `store` | e59f4f9 | One server's host took 1.4 of its 4 cores. It received 20 of the 22 MB/s that its volumes sent, and was 20 s behind when it was restarted. | The run was repeated at 8 KiB. Rebalancing counts only volumes, so nothing moved off that server. |

Not built, in the order of their likely gain:

- Rebalancing and replica sets that avoid a slow server. A peer is replaced only when it stops acknowledging; with 150 servers, 0.8% of the
  commits fell back to the store and no set changed.
- Faster rebalancing of a server with twice the mean. It sheds about one volume in 5 s.
- Protection of leases from a saturated shard. The read-back sent 560,000 GETs a second, and fenced three servers in one run and one in another.
  In the first case, a taker also logged `early eof` from two replicas before it recovered that log; the cause is unknown.

Mistakes in the method: the outage began 8 s after the last restart, so up to four servers were missing during it, and one drain failed.
The 51-server run called `run-schedules` before the new interval had reached all servers. The first version of the turns could exceed a call's timeout of 60 s.
