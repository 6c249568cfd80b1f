# A fork prefetches its template's sequential reads

## Problem
The goal for a fork, its mount, and the start of Python, Node and git on cold servers was 2 s. It took 3.3 to 3.7 s, although the template had a working set.

The [working set](prefetching.md) left out sequential reads and those above 256 KiB, since readahead serves a stream. But the kernel's own readahead turns a program's start into short streams
and large reads, here 79 MiB in 450 requests. Each stream begins with a miss, and many end before the server's readahead helps.

## Results
Three servers with empty caches, the emulated store at 50 ms, and ext4 on a loop device on `nbdfuse`. Builds saturated the rest of the machine. The time runs from the agent's `PUT` to the exit of git.

| Variant | Build | Seconds | From the store |
|---|---|---|---|
| `nbdkit file`, without a fork | | 1.1, 0.7, 0.7, 0.8, 1.0 | |
| No working set, without a fork | release | 4.9 | 109 MiB |
| Before | release | 3.4, 3.7, 3.3 | 96 to 103 MiB |
| Before, with a device readahead of 128 KiB instead of 2 MiB | release | 4.7, 4.8, 5.3 | 78 MiB |
| Before | debug | 2.9, 3.2, 3.5 | 96 to 102 MiB |
| **With the first 128 MiB of streams** | debug | 1.9, 1.6, 2.5 | 96 to 102 MiB |
| Later forks, with warm caches | debug | 1.9, 1.7 before; 1.8, 2.4 after | 0 to 6 MiB |

The two debug variants ran one after the other, not alternately. A cold start now takes about as long as a warm one, so what remains is the CPU time of the reads on a busy machine.
The first guess, that the device's readahead reads too much, was wrong: less of it fetches fewer bytes in more round trips.

In User-mode Linux, with the agent on the guest's one CPU, the earlier code took 3.7 to 4.1 s cold and 2.3 to 3.3 s for later forks, against 0.8 to 1.2 s on a local image. That was not repeated.

## Decisions
- Streams are long ranges of the same record. The previous release ignores those, so the format is unchanged.
- Only a fork without a hint of its own prefetches them. After a failover the client has its programs in memory, and 128 MiB for each volume would use up the prefetch budget.
- A session with few scattered reads, such as an export, saves no hint, and so does not replace that of a program's start.

## Not reached
A fork, its attach and a first read have a p99 of 308 to 346 ms through the agent, with a goal of 300. One at a time they take 261 to 284 ms, of which five round trips are 250.
The likely difference is the confirmation of a new link, which can wait 20 ms for a shared read of the store. That rule was left as it is.

A commit costs the agent 350 to 380 µs, with a goal of 200. On one thread instead of three it took 307, 346 and 302 µs, with 2.9 wake-ups instead of 4.4, but the median read was slower in one run of three
and the commit p99 in two, so the threads stay. In a profile, 58% of the time was in the kernel, and no function of the agent was above 2%.
