# The tail of replicated commits on noisy machines

## Problem

On 150 shared virtual machines, the commit p99 of `a43bc3ed` was 501 ms, and about 70 ms inside the servers. There were 622 moves and 269 replaced peers in a minute.

## Where the time goes

18 such servers ran the reference load through gateways on 6 client machines. An *empty protocol* ran beside it: a relay on the client's machine, a write to a server, and a
flush that waits for an fsync on that server and on the next two. Times are in ms, from one run of `a43bc3ed`.

| | Seconds 0 to 20: p50; p99 | Seconds 20 to 60: p50; p99 |
|---|---|---|
| snapdisk | 15; 183 | 11.4; 76 |
| Its wait for durability, inside the servers | 6.3; 77 | 4.4; 37 |
| The empty protocol | 15; 159 | 11.0; 70 |
| Its two round trips to the owner alone | 6.7; 142 | 5.7; 50 |
| Replaced peers; moves | 31; 9 | 15; 0 |

| Part | Evidence |
|---|---|
| The client's machine | It sets the p99 of all volumes. With 4.4 to 4.9 of its 8 cores stolen, one machine had 170 to 300 ms. In another run one lost 5.5, and its 120 gateways and 3 generators fell behind by 4 s. One such machine of 50 has 2% of all commits, which is the likely cause of the 501 ms. |
| Peers and set changes | The three quiet client machines had a p99 of 76 to 85 ms, the latency of the fallback to the store, while many sets were changing, and 17 to 45 ms in the calm periods. |
| The choice of peers | One owner went through six sets in 16 s, since a server counted as healthy up to 8% of stalls. Others kept peers of 17 to 33 ms on average for 20 s, during their backoff. |
| Round trips | Three in sequence, of which the one to the peers is half of the median. |
| Moves | By calculation, 622 pauses of 0.25 s delay 0.04% of the commits. Without rebalancing, the quiet client machines had 130 to 290 ms, in a noisier minute. |
| The start of the load | The sets existed 24 s before it. The first seconds had the most steal time. |

The noise is not long pauses: a thread of real-time priority was over 5 ms late for only 1% of the time on a machine with about 1.2 of 4 cores stolen. Each wake-up is late
instead, and a commit needs many. This table has 420 periods of 5 s, and estimates the reported stalls from the histogram of the timer's delays.

| Stolen cores of 4 | Below 0.3 | 0.3 to 0.6 | 0.6 to 0.9 | 0.9 to 1.2 | 1.2 to 1.6 | 1.6 to 2 | More |
|---|---|---|---|---|---|---|---|
| Reported stalls, median | 0.1% | 0.2% | 0.5% | 1.0% | 2.5% | 6% | 18% |
| Records that its own replica acknowledged after over 8 ms | 0 | 0.5% | 2.7% | 7.6% | 19% | 39% | 60% |

## Changes

**A commit starts before its flush.** Once a gateway has flushed small writes, the owner commits each burst that empties the socket, and reports the result unasked.
The round trip to the peers then overlaps the flush's, and a slow client often needs no flush message at all. A wrong guess costs a smaller record, at most 64 times for each flush.
With one write for each flush, 1,500 commits of `qemu-img bench` on loopback took 1.3 to 1.5 s instead of 2.0 to 3.0 s. Writes at depth 32 and bulk writes did not change.
But 32 serial writes for each flush caused 5,900 records instead of 250, and 3.3 s of the servers' processor time instead of 1.4, at the same speed.
So two flushes in a row that follow over four bursts turn early commits off.
Such a commit is an ordinary write-back, so no rule of durability changes. A flush that the gateway answers itself is missing from the server's counts, as one without writes already was.

| Option | Outcome |
|---|---|
| The gateway [acknowledges writes from its ring](acknowledging-writes-from-the-ring.md) | The same gain, but unsafe. |
| The gateway sends the flush early | Not built. It does not know the class, and each early flush of a `store` volume can cost an entry. Older gateways would not gain. |
| The owner holds a write's reply until it is durable | Not built. It saves two packets, but a wrong guess delays the write. |
| [Every write is streamed at once](replicated-latency.md#what-gained-nothing) | It gained nothing on loopback, and sends bulk writes in small records. |

**A set changes without the store.** Before, the owner stopped using the old set, and committed through the store for three round trips. Now it needs all members of both sets until
the log state names the new one, so a takeover may use either. The new set starts at the first unacknowledged record, and is named once the store has the earlier ones.
Starting it with all unstored records would send 300 ms of writes at once, ahead of the commits. `models/set-changes.pml` has the rule, and six variants that fail.
An outage that starts during a change no longer stalls the commits. The format is unchanged. The cost is twice the replica traffic for about 0.3 s.

**Peers are chosen by their stalls.** A new peer may report 0.5% and a current one 2%, or twice and four times the median. That also replaces two peers that are equally late.
A change now delays no commit, so the backoff is gone: it doubled to 10 minutes, which shifting noise can reach in as long. A server that was slow a minute ago may replace one that is slow now.

**Not built: the owner and any two of three peers.** It was [measured before](slow-peers.md). It adds half to the replicas' traffic, and on these machines the network already takes
two thirds of a server machine's processor time. A peer adds at most the fallback's 80 ms, so it cannot lower a p99 above that.

## Results

18 real servers, seconds 10 to 40, two alternating rounds. The machines' noise changes within minutes, so only the ratio to the empty protocol of the same run is comparable.
That protocol keeps its three round trips, and never replaces a peer.

| Build | Commit p50; p99, ms | The empty protocol | Ratio of the p99s | PUTs a second, median server |
|---|---|---|---|---|
| `bd374b6c` | 12.4; 108 and 14.0; 145 | 13.5; 91 and 14.6; 102 | 1.19, 1.42 | 22, 34 |
| Set changes and the choice of peers | 9.5; 53 and 11.1; 78 | 9.4; 52 and 10.9; 74 | 1.03, 1.06 | 17, 18 |
| Also early commits | 8.7; 93 and 8.2; 65 | 13.5; 106 and 11.1; 66 | 0.88, 0.99 | 20, 19 |

On one busy machine, 9 servers with 6 volumes each were stopped for 3 to 80 ms, for 0.2 to 30% of the time, at levels that shifted. Three schedules of 40 s ran on one binary with switches.
**That model does not predict the p99**, which the owner's own stops of 80 ms set: 73 to 95 ms in every variant, and once 125. It does show the commits that fell back to the store.

| Variant, each added to the previous one | Commits through the store, of 43,000 | Set changes |
|---|---|---|
| None | 567, 638, 430 | 17, 21, 12 |
| Set changes without the store, and the longer history of lags | 344, 468, 229 | 18, 18, 10 |
| The choice of peers | 352, 310, 279 | 28, 17, 26 |
| Early commits | 368, 378, 348 | 25, 21, 24 |

So the choice of peers shows no gain by itself there, and causes more changes. It rests on the table of stalls above, and was not measured alone on real machines.
`measure_replicated_commits_on_noisy_machines` is the same model in virtual time.

Without injected noise, 3 servers with 60 `skewed` volumes on the same busy machine had these figures, with early commits and without, in two alternating runs of 12 s:
commit p99 11.9, 10.4 against 14.5, 13.2 ms; read p99 10.8, 9.5 against 10.3, 10.3 ms; 14.5, 14.6 against 14.7, 14.5 PUTs a second; 1.16, 1.22 against 1.26, 1.26 cores.

## What stands in the way

The two round trips between client and owner, with no storage logic, have a p99 of 50 to 142 ms on these machines. A gateway needs 0.5 ms of processor time for each commit,
and [one agent](gateway-cpu-time.md) for all of a host's volumes about half of that. The fleet has not run with agents.
