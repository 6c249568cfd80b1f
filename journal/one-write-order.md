# One write order and one clock monitor

**Problem.** A review of the code, by a model, counted two rule sets for abandoned writes in 3,519 lines, and six detectors of stopped clocks
in three crates. The rules were mixed with socket probes and waits, so no unit test could run them. A plain write called back from the volume's
lock into its connection, which made a system call and took several other locks there.

## `WriteOrder`

Both rule sets had the same form. A write is refused if another connection has written its range since its resend time, or since its
connection was last open. That is now `WriteOrder::try_record_write` in `crates/write-order`, beside the [single-writer rule](single-writer-volumes.md).

| Option | Result |
|---|---|
| One rule and one index | Rejected. The server orders writes by their time of application, and merges old ones into regions. The gateway orders them by their arrival, which is not monotonic, keeps exact ranges, and must read the previous release's state at a reload. Either index would change which writes the other refuses. |
| **One rule over two indexes** | Chosen: `WriteHistory` and `SocketOrder`. |

The waits that avoid refusals are still separate, since they depend on what each side can measure.

## Evidence instead of a callback

The first idea was to collect the evidence and pass it to `apply_write`. That is unsafe: the function can wait for a pause or for the read of a partial
block, and the client can close meanwhile. Refusing evidence by its age would starve a partial write, whose read takes a round trip each time.

So the volume has a `try_apply_write` that never waits, and a separate `wait_until_applicable`. The connection collects new evidence before each attempt.
Two events can still come between that and the lock, and both give `EvidenceOutdated`: an overlapping write on another thread, and the acknowledgement of
a write after a newly detected clock stop. After eight such attempts, a write holds its range, so that it cannot starve.

The gateway's queue still takes a precondition. It only reads the socket's state and calls the same rule.

## `ClockMonitor`

`crates/clock` has all comparisons and the correction of a resend time, and `clock_probes.rs` in the server sends its requests. `Store` reports each
response's `Date` to an observer. The comparison with a volume's owner stays one `OwnerClock` for each forwarded connection: in the shared list, its stops would also
age the server's other connections. The three thresholds and their formulas were kept for the same reason.

## Verification

The simulator's trace hash covers the time of every poll of every task. So equal hashes show that a step changed no decision in that run.

| Step | Seeds with an unchanged hash |
|---|---|
| `WriteOrder` | 80 of 80 |
| `ClockMonitor` | 200 of 200 |
| Evidence | 200 of 200 |

A seed below 200 still detects each of the 8 mutations in `abandoned-writes.toml`.

The simulator has one thread, so it never reaches `EvidenceOutdated`. Unit tests cover that result, and fio checked that contention closes no connection.
It wrote 4 KiB blocks for 4 s to `snapdisk dev --store-latency 1ms`, in 8 alternating runs of development builds on four cores. The machine was
overloaded by other work, so the ranges would hide any small cost.

| IOPS: median (range) | Callback | Evidence |
|---|---|---|
| One connection, random blocks, depth 512 | 27,700 (16,000 to 36,200) | 26,500 (13,700 to 43,400) |
| Four connections, one block, depth 128 each | 48,800 (19,200 to 66,100) | 44,700 (21,600 to 82,400) |

## Two latency cliffs that remain

| Cliff | Decision | Wait |
|---|---|---|
| On a `replicated` volume, a plain write that overlaps another connection's waits for the store's `Date`. | `WriteEvidence::clock_checked_at`, which `WriteGuard::get_clock_check_time` sets, gives `WriteRefusal::ClockUnchecked`. | `DateRequests::wait_for_date` in `crates/clock`. `ClockProbes::fetch_dates` sends the GET. |
| On a socket, such a write waits 0.1 s for a close after a silence. | `SocketState::take_rewritten_ranges`, which `record_other_write` fills. | `WriteGuard::detect_delayed_close` in `crates/attach`. The server's version, of 25 ms, is `get_close_deadline`. |

Neither delays the writer of a single-writer volume on a server. On a socket, its first write can still wait if another connection wrote during its handshake.
