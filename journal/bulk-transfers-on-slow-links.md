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

Lease renewals have neither. Whether an attempt counts as slow for the scheduler still depends on its whole duration.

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

| | Link use before | After | MiB carried before | After | Commit p90; longest, ms, before | After |
|---|---|---|---|---|---|---|
| Write of 120 MiB, 50 Mbit/s | | 93% | | 123 | | 128; 883 |
| Cold read | | 94% | | 123 | | 117; 181 |
| Write of 120 MiB, 100 Mbit/s | 23% | 89% | 532 | 122 | 376; 914 | 84; not recorded |
| Cold read | 73% | 92% | 152 | 122 | 110; 113 | 117; 160 |
| Write of 600 MiB, 500 Mbit/s | 69% | 90% | 824 | 609 | 76; 85 | 67; 88 |
| Cold read | 83% | 85% | 637 | 609 | 88; 148 | 80; 104 |

The backup of 768 MiB from three servers over 100 Mbit/s took 67 s instead of failing, and sent 769 MiB. In virtual time, a restore uses 94% of 25 and of 50 Mbit/s.
Checkpoints and compaction use the same code, and were not measured on such a link.

## Cost

On a link without a limit, three servers shared two cores, at a load average of about 50. The builds ran alternately. The new one had a first limit of 32 MiB, and still hedged a body that was completely sent.

| | Before | After |
|---|---|---|
| `sequential-read` of 3 GiB: its fill, MiB/s | 607, 585, 515 | 725, 527, 492 |
| Its reads, MiB/s | 491, 705, 449 | 678, 625, 436 |
| `skewed`, over plain connections: commit p99, ms | 146, 148, 148 | 147, 147, 147 |
| Read p50; p99, ms | 0.85, 0.99, 1.01; 6.1, 9.5, 9.9 | 0.88, 1.13, 0.98; 7.0, 9.1, 10.2 |
| PUTs a second | 277, 277, 277 | 277, 276, 277 |
| Cores | 0.83, 0.85, 0.85 | 0.86, 0.86, 0.83 |

The noise of the sequential runs would hide a loss of 10%. A process's first burst of over 20 MiB can take one more round trip.

## Log entries

At first, log entries were exempt too, and large ones still congested a slow link. When 60 volumes each flushed after every 512 KiB at 100 Mbit/s, 120 MiB took 41 s.
Both copies of those entries need 20 s. The link carried 502 MiB, and another volume's commit took up to 14 s.

Entries of at least 256 KiB now have a window of their own, and the same timeouts. A timeout from the last progress would not suffice alone, since a socket's buffer takes a whole entry at once.
On a fast link, that window holds what the link carries in 1 s, which exceeds the entries in flight. `large_commits_do_not_congest_a_slow_link` is the test.

## Not fixed

A log acknowledges in order, so a small commit still waits for the time that the link needs for all earlier entries.

A window knows nothing before its first transfer ends, and a bulk write starts with segments of 2 MiB. At 25 Mbit/s in virtual time, nine of them overflowed the link's queue once:
a commit took 4 s, and two attempts of a lease renewal timed out. No server was fenced. At 50 Mbit/s, the longest commit took 0.9 s.

## Tests

`crates/store/tests/simulated/slow_links.rs` and `crates/server/tests/cluster/slow_link.rs` run in virtual time. `large_bodies_report_their_progress` covers the S3 client.
