# One agent for the attachments of a host

## Problem
A platform had to supervise one `attach` process for each volume. Each could retain 192 MiB, with no limit on their sum. One process solves that, but
it shares its threads, its memory, its panics and its `exec` among all mounts.

## Decisions
Only the chosen options were built. The others were rejected by reading the code.

| Question | Chosen | Rejected |
|---|---|---|
| Threads | Up to 8 single-threaded runtimes serve the requests. Each attachment's state machine sleeps on its own thread. | One runtime for everything: an attach calls `fsync` up to six times and polls file locks, which would pause all volumes. A runtime for each attachment: no timer could share a wake-up. |
| Connections | One link for each attachment, with [fewer heartbeats](gateway-cpu-time.md) while it is idle | One link for each server: a volume that waits for its write buffer would block the others, unless the protocol got flow control. |
| A panic | The hook executes the same program again. A tracing span names the attachment, and its second panic suspends it. | Unwinding: the broken invariant may be in shared state. Only an abort: without a supervisor, every mount would block for 24 hours. |
| Memory | An account may hold twice the free memory above a reserve, which has equal shares | First come, first served: six stalled volumes fill 1 GiB. Fixed shares: 1 MiB each for 1,000 attachments is 10 MiB/s at 100 ms. |
| SIGTERM | Flushes, and leaves the attachments to the next start. SIGINT detaches. | A detach, as in `attach`: `systemctl restart` would fail every mount. |
| A stalled volume in a reload | A device is treated as in a crash. A socket refuses the reload. | Always continue: a client that does not reconnect would lose its disk. Always refuse: one volume would block each upgrade. |
| A restart | Only resumes | The fallback of `attach` to a new attachment: it would take back a volume that an operator has detached, or fork a deleted one again. |

`mlockall` stays, with `MCL_ONFAULT`: the agent has no cache, and its requests' memory is bounded.

Each resume read the state and the record of every other attachment, which is two million reads for 1,000. A state directory's name now has a hash of its target, and only
a new attach lists the records.

## Results
A release build, 1,000 idle `--socket` attachments with one connection each, three servers, and the emulated store at 50 ms. Other work saturated the rest of the machine. Each column is one run.

| Measure | Agent on 3 cores | On 1 core |
|---|---|---|
| Resident memory | 187 MiB | 185 MiB |
| `snapdisk reload`, until all are running; every connection then answered a flush | 3.1 s | 8.0 s |
| SIGKILL and a restart, until all are running | 3.7 s | 8.2 s |
| SIGINT, until the exit | 1.5 s | 2.4 s |

## Left open
- A restart takes about 5 ms of CPU time for each attachment, which was not profiled.
- A panic closes the connections of all sockets, since a request may be half read, and the thread that has panicked serves other attachments too. `panic_of_one_attachment_keeps_the_connections_of_the_others` is expected to fail.
- The unit has not run under systemd.
