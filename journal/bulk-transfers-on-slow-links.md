# Bulk transfers congested a slow link

**Found by** an independent test, by a model, in two forms. At 100 Mbit/s, a write of 180 MiB took 48 to 72 s instead of 15, and the link carried up to 855 MiB.
A backup of 768 MiB failed after 125 s as if its location were down.

**Cause.** A timeout assumed 1 MiB/s for each request, and nothing related the number of requests to the link. So 16 to 24 objects of 8 MiB shared it, were
hedged, timed out together and were sent again. The scheduler lowers its limits only after attempts have ended, and packs have the priority of records, whose lowest limit is 32.

## Fix

1. **A timeout counts from the last progress.** The backend reports the bytes of a body through a task-local value, so no wrapper of a backend had to change.
   An eighth of the body is one step. Any byte as progress would let one trickling connection hold a segment for ever; with steps, an attempt lasts at most nine timeouts.
2. **The wait for a hedge counts from the last step too,** and a hedge needs space in the window. Only the first copy is tracked: each replacement of a request that hangs sends
   its body again, and would postpone the timeout that detects an outage.
3. **A window for each shard, priority and direction** limits the bytes in flight to those that take 1 s.

Lease renewals and commits have neither. Whether an attempt counts as slow for the scheduler still depends on its whole duration.

## Options for the window

| Question | Rejected | Chosen |
|---|---|---|
| What is counted? | The bytes that are not sent yet. A socket's buffer takes up to 4 MiB at once, so small segments would never count. Not built. | Whole transfers until their response. |
| Whose transfers? | One window for all priorities lets a stalled background thread delay a client. One for all shards lets a slow shard limit the others. Not built. | Each has its own. A slow link then carries one or two transfers for each. |
| What if only each connection is slow, as to another region? | A fixed target of 1 s falls to one connection there. | The target is at least 1.5 times the duration of a single transfer. |
| When is a transfer admitted? | While the bytes in flight are below the limit. With uploads of 2 s each, that stayed at two in flight and never measured a single one: 16 uploads took 16 s instead of 2. | If it fits, or nothing is in flight. Each fast transfer raises the limit by at least its size. |
| In which order? | By arrival. Another volume's segment of 1.5 MiB would wait for the whole queue, which is longer than it took in the collapse. Not built. | By the virtual finish time of fair queueing. It takes under 0.6 s at 100 Mbit/s. |
| Is a body that is completely sent hedged as before? | Yes. It may still be in the socket's buffer: at 500 Mbit/s, the link carried 702 MiB for 600. | The wait restarts with its last step. |
| The first limit? | 32 MiB. At 25 Mbit/s in virtual time, four uploads of 8 MiB overflowed the link's queue, and a log entry took 6.9 s. | 20 MiB, with which it took 0.36 s. |
| When does a transfer that hangs stop counting? | Only after twice the target without a byte. Eight uploads that hung delayed a new process's next one by 3 s. | Also once a body that exceeds the socket's buffer must have left it. |

## Results

Release builds on four cores of a busy machine, one run each. The link is a token bucket with a queue of 50 ms in each direction, and the store has 50 ms of latency.
TCP used BBR; the machine did not permit another algorithm. One client writes or reads 4 MiB at a time, while another volume commits ten times a second.
The new build had a first limit of 32 MiB, and still hedged a body that was completely sent.

| | Link use before | After | MiB carried before | After | Commit p90; longest, ms, before | After |
|---|---|---|---|---|---|---|
| Write of 120 MiB, 50 Mbit/s | | 93% | | 123 | | 116; 564 |
| Cold read | | 94% | | 123 | | 123; 191 |
| Write of 120 MiB, 100 Mbit/s | 23% | 89% | 532 | 122 | 376; 914 | 88; not recorded |
| Cold read | 73% | 93% | 152 | 122 | 110; 113 | 109; 168 |
| Write of 600 MiB, 500 Mbit/s | 69% | 81% | 824 | 702 | 76; 85 | 69; 80 |
| Cold read | 83% | 84% | 637 | 608 | 88; 148 | 73; 89 |

The backup of 768 MiB from three servers over 100 Mbit/s took 68 s instead of failing, and sent 769 MiB.

## Not fixed

Log entries are exempt, and large ones still congest a slow link. When 60 volumes each flushed after every 512 KiB at 100 Mbit/s, 120 MiB took 41 s.
Both copies of those entries need 20 s. The link carried 502 MiB, and another volume's commit took up to 14 s.

## Tests

`crates/store/tests/simulated/slow_links.rs` and `crates/server/tests/cluster/slow_link.rs` run in virtual time. `large_bodies_report_their_progress` covers the S3 client.
