# A slow move on an overloaded host closes a plain connection

**Open.** It is a case of the known issue "a plain connection lags by 1 to 2 s beside another writer", whose test is
`delayed_connection_survives_beside_another_writer`. No test has a slow move as its trigger.

**Found by** one failure each of `rolling_upgrade_from_format_4_loses_no_write` and `planned_moves_and_restarts_lose_no_write` in one CI run, at a load average
of about 80 on 32 cores: "the running server closed a connection". A repetition of the first test failed in the same way.

**Cause.** Each time, a move stopped the volume's replies for over 1 s, and the new owner then refused a write as abandoned.

| Failure | Old and new owner | No reply for | The closed connection |
|---|---|---|---|
| Upgrade, 15 s into the run | Both of the release of format 4: no upgrade had begun | 1.4 s, most of it before the end of the move | It had writes that were 1.6 s old, one of which overlapped another connection's write. |
| Planned moves | Both `4f6ed1d4` | 1.1 s, most of it before the end of the move | Its overlapping write was only 10 ms old, but was sent 1.6 s after the start of the stall. |
| Upgrade, repetition | `4f6ed1d4`, and the release of format 4 | 1.5 s, most of it after the move. Another volume of the old owner also stalled for 0.9 s. | It had two new writes, 1.6 s after the start of the stall. |

The log does not name the refused write, so the following is inferred from the clients' histories and the code. A connection's socket is not read during a move.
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

**Left to try.** A forwarder or old owner could keep reading its sockets during a move, up to its memory budget, so that each request keeps its real age.
That would address the second failure, but neither writes that are really 1.6 s old nor a stalled process. Ignoring the time of a move is unsafe, since a client can abandon a write in it.
