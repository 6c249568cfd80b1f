# A slow move closed a plain connection

**Found by** one failure each of `rolling_upgrade_from_format_4_loses_no_write` and `planned_moves_and_restarts_lose_no_write` in one CI run, at a load average
of about 80 on 32 cores: "the running server closed a connection". A repetition of the first test failed in the same way.

**Cause.** Each time, a move stopped the volume's replies for over 1 s, and the new owner then refused a write as abandoned.

| Failure | Old and new owner | No reply for | The closed connection |
|---|---|---|---|
| Upgrade, 15 s into the run | Both of the release of format 4: no upgrade had begun | 1.4 s, most of it before the end of the move | It had writes that were 1.6 s old, one of which overlapped another connection's write. |
| Planned moves | Both `4f6ed1d4` | 1.1 s, most of it before the end of the move | Its overlapping write was only 10 ms old, but was sent 1.6 s after the start of the stall. |
| Upgrade, repetition | `4f6ed1d4`, and the release of format 4 | 1.5 s, most of it after the move. Another volume of the old owner also stalled for 0.9 s. | It had two new writes, 1.6 s after the start of the stall. |

The log does not name the refused write, so the following is inferred from the clients' histories and the code. A connection's socket was not read during a move.
After about 1 s of that, `SendTimeBound::record_empty` assumes that the client's kernel holds old requests, and keeps the bound from before the stall while requests
arrive back to back. That bound lags by up to 0.4 s. So from about 1.6 s after the start of the stall, even a new write counts as 2 s old, and is refused
if another connection then writes its range. The checker is right: a healthy client lost its connection. It reported no lost write up to that point.

**It is no regression.** The first failure had only servers of the last release, and no file in `crates/server/src/connection` differs between `bd374b6c` and `4f6ed1d4`.
Moves have not become measurably slower either. The table has the longest plain write across each move in `planned_moves_and_restarts_lose_no_write`.
The three release builds ran four times each, at the same time, on three cores that two more runs and other processes shared.

| Build | Moves | Median | p90 | Longest | Over 1 s | Failed runs |
|---|---|---|---|---|---|---|
| `bd374b6c` | 44 | 0.55 s | 0.92 s | 1.76 s | 2 | 0 |
| A build from shortly before `4f6ed1d4` | 63 | 0.50 s | 0.86 s | 1.45 s | 3 | 0 |
| The same, with all threads reset to nice 0 every 0.1 s | 47 | 0.44 s | 0.70 s | 1.05 s | 1 | 0 |

**Rate.** Under that load, the test build of `4f6ed1d4` failed 1 of 5 runs of the upgrade test, and 0 of 5 of the other. The rate on an idle host was not measured.

**Guesses.**

- The release's checkpoint starts on threads of low priority. The last row is somewhat faster, but the sample is too small to prove that, and it still has a stall of 1 s.
  Setting `MAX_EXCLUSIVE_LOW_PRIORITY_DURATION` to zero is untried. It would not have helped in either upgrade test.
- The third close came 1.2 s after the move, which is the longest wait for older requests. That was a coincidence: reads had stalled too, and they do not wait.

The same cause closed a connection whose last reply waited 3 s for the detection of a shard's outage, while the others had followed the volume.

## The rule

A write X may be refused only if an overlapping write Y can be its replacement, so only if Y may have been *sent* 2 s after X was. A move made the server's bounds on both times useless:
X counted as sent when its socket was last read, and Y when it was applied. Three changes keep the bounds narrow, and apply the writes in their order.

| Change | It is needed when |
|---|---|
| A server reads a connection's requests ahead during a pause, until the next owner has the connection, and while that owner catches up. The payloads use the forwarding budget, up to 8 MiB for each connection. | a request is sent during or right after the stall |
| The history keeps the arrival time of such a write, and compares that with other writes' resend times. A forwarder passes it on as an age. | two old writes overlap |
| For 1.2 s, the next owner makes a write wait for all requests that are 0.5 s older, and for the writers that have yet to follow the volume. | a new write overlaps an old one |

A gateway's socket has had this rule before, from samples of its length. With any one of the three turned off, both tests of overlapping writers in `slow_moves.rs` close a connection, as they do with all three off.

| Other option, compared by reasoning | Why not |
|---|---|
| Ignore the time of a move | A client can abandon a write in it. |
| Sample the socket's length, as a gateway does | A TCP window closes after about 64 KiB, and the client's kernel then holds requests of unknown age. The fault test's queues are larger. |
| Acknowledge the older write without an effect | A wrong bound then loses an acknowledged write, as [an earlier prototype](write-abandoned-before-the-stall-limit.md) did with two stopped clocks. |
| Only wait for absent connections | [That was tried](write-abandoned-before-the-stall-limit.md), and closed the waiting connection, whose socket was not read meanwhile. |
| Read ahead in every stall | Backpressure would fill the forwarding budget. |
| Let the owner subtract the age from the time at which it reads the write | A link that waits for older requests would lose that accuracy. So the age is relative to the link's first control request. |

**Stopped clocks.** A stop of the forwarder's clock only lowers the age, which is safe. A stop of the owner's makes the arrival too early on its clock. So a write that can have waited in a detected stop ignores all arrival times,
and a delayed write gets no reply if such a stop is detected after an overlapping write was applied. The first version [detected short stops too late](short-clock-stop-in-a-slow-move.md).

**Tests.** `abandoned_writes/slow_moves.rs`, and `connections_survive_a_move_at_the_start_of_an_outage`, which was an expected failure. Two of those tests lose a write if delayed writes count as sent at time zero.
The simulator has no mutation for that, and its 200 first seeds pass.

**Cost.** If a writer closes during a move, or its forwarder is paused, the other connections' writes wait for up to 1.2 s after that move. Forwarded writes need format version 5 for the second change.

**Limits.** A connection with over 8 MiB of writes in flight is still not read to its end (`overlapping_writers_with_large_backlogs_survive_a_slow_move` is expected to fail), and one that follows 1.2 s after the first is not awaited.
The next owner has only the times of application of the previous one's writes. A stall that is no move, such as a paused process, [still closes connections](limits-of-abandoned-writes.md#4-a-healthy-connection-is-closed).
