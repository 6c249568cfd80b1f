# The fleet with slow machines

## Question

On one machine, [moving volumes off a slow server](placement-by-load.md) and replacing a slow peer keep the p99 when a process is stopped
periodically. Real machines are slow in other ways: steal time, slower processors, and network paths that share their cores.
Do the runs on one machine predict the p99 on such machines, through failures at peak? One machine cannot answer that, since its noise is
either injected or common to all servers. 18 servers are the smallest fleet that probably includes a slow machine, if one in ten is.

## Method

18 servers with the reference load through gateways, one connection each, on the machines that [the manual](../docs/fleet.md) describes: 6 shards and 6 generator machines.
Each row is one run of 50 to 58 s, in this order. Steal time is in cores of a server's 4. The noise moved between machines within minutes, and the generators'
machines had it too, so the p99 of two rows is hardly comparable. "Best generator" is the p99 that the least disturbed generator machine saw.

| Build | Class | p50 (ms) | p99 (ms) | Best generator (ms) | Most steal time | Generators' lateness, p99 (ms) | Moves |
|---|---|---|---|---|---|---|---|
| Before the change below | `replicated` | 20 | 412 | 175 | 2.5 | 37 | 0 |
| `1360de2b` | `replicated` | 20 | 236 | 134 | 2.4 | 8 | 1 |
| Before | `replicated` | 21 | 1,733 | 149 | 2.5 | 40 | 0 |
| Before | `store` | 83 | 701 | 152 | 2.4 | 19 | 0 |
| `1360de2b` | `store` | 90 | 14,492 | 10,412 | 2.3 | 16 | |
| Before | `replicated` | 21 | 422 | 87 | 1.6 | 39 | 0 |
| After, with a limit of 3% | `replicated` | 16 | 122 | 83 | 1.2 | 14 | 106 |
| After, with a limit of 3% | `store` | 86 | 214 | 142 | 1.3 | 13 | 171 |

## One machine did not predict it

One server lost 2.3 to 2.5 of its 4 cores for ten minutes. Its timer was 7 ms late on average, against 1.05 ms on the median server, and its commits took 50 ms instead of 8.
It never counted as slow. The measure subtracted the process's CPU time from each delay of the timer, so that a server's own load would not look like a stall.
`SIGSTOP` stops all threads, so in the tests that time was zero. A hypervisor stops one virtual CPU while the process runs on the other, and at 0.7 cores that explains
nearly any delay. This cause comes from reading the code: the servers did not log their own figure.

| Signal | Slow server over the median one | Choice |
|---|---|---|
| Steal time from the kernel | 6 | No. It falls with the server's demand, and containers and other causes lack it. |
| The timer's delay beyond its resolution | about 85 | Yes, times the share of its CPUs that the process left unused. A saturated server still reports nothing. |

Replacing slow peers worked: the slow server's neighbours had mean commits of 55 ms with `1360de2b`, and no server but the slow one had over 25 ms with the replacement.
But each owner changed its set three times a minute, since the slow server's free slots attracted the next owner. Owners now avoid a candidate that reports stalls.
That was not measured alone, and the changes did not become rarer: 3.9 a minute for each server, in a run in which several servers were slow in turn.

With a limit of 3% instead of 8%, servers were emptied for bursts of 3 to 6% that ended within a minute, and then filled again. At 5%, two random stalls of 300 ms within 5 s
emptied a server in `random_stalls_of_all_servers_cause_no_moves`. So the limit stays at 8%, which these runs did not measure with the new signal. By calculation, the slow server
reports about 20%.

## Failures at peak

One run of `replicated` volumes with the limit of 3%, in the noisiest period: the mean steal time was 0.84 cores, and the generators' lateness had a p99 of 52 ms.
No request failed, and the 53 GiB that were read back were correct.

| Event | Longest commit (s) | The median second's p99 (ms) |
|---|---|---|
| None | 1.6 | 316 |
| One server killed | 0.9 | 332 |
| One paused for 20 s | 2.4 | 329 |
| Two paused, and then killed | 4.5 | 786 |
| Rolling restart in 55 s | 4.2 | 839 |
| Store outage of 30 s | 31 for a few commits, otherwise 0.7 | 210 |

Reads that needed the store waited for the outage's end, and were normal 3 s after it. 35 s later, some reads took up to 15 s. Their cause was not found; the
[scheduler's](shard-scheduler.md) low limit on reads after an outage is a candidate. The same run of `store` volumes did not start, since the script had restarted the shards too early.

## Answer so far

The goals of 30 ms and 110 ms are missed by far on these machines, whose median commit alone takes 12 to 52 ms. Moving volumes helps against one machine that stays slow.
It cannot help when a third of the machines are slow in turn, or when the client's machine is.
