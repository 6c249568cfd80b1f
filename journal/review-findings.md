# Findings of the correctness review

A model that wrote none of the code read the store client, the formats, the engine, the gateway and the server's connection and
cluster code against the four promises. It looked for lost or stale data, deletion of referenced objects, late duplicates,
cancellation, races between threads, lock order, budget deadlocks, unbounded memory, panics on input, leaks and endless stalls.
A [second review](#second-review) read the HTTP layer, TLS and grants, the disk ring and prefetching. Neither read the page encodings.

## Fixed

Each has a test. All but the last two tests were seen to fail before the fix.

| Finding | Effect | Fix |
|---|---|---|
| A clean detach reset the gateway's export name to the default. | After a crash and two restarts of a gateway, a client of the crashed one could reconnect over lost writes. | The name comes from the last unclean attachment, so it never comes back. It also survives clean restarts. An end-to-end test had asserted the reset, and now asserts the stable name. |
| A sealer took another server's seal for an entry if its bytes were damaged. | The log closed past its seal, and could never be replayed. | The length identifies a seal, as in a listing. |
| A forced deletion whose edit had no effect failed an assertion. | Two concurrent requests with one identifier could abort a server. | The volume keeps serving. |
| A volume whose closed log is damaged could not be deleted. | Each attempt advanced the epoch, and left an owner that had not opened the volume. | Acquisition reads the logs before its CAS. The volume keeps its dead owner, and any server can delete it by CAS. |
| A damaged log was never reclaimed. | Its entries and its member stayed forever. | It is reclaimed once no manifest names it: the volumes in its state are read first, then the whole index. |
| Recovery missed a volume that was acquired after its owner's last renewal and had no log record. | No scheduled snapshot or collection until a client connected. | The maintenance scan takes over a volume whose owner is not a member. |
| A sparse writer's log entries were evicted from the cache before its checkpoint. | One GET per entry in the checkpoint, and slow reads of recent writes. | Each time the log has grown by a third of its cache, volumes that need an entry from before that third checkpoint. |
| A plain BLOCK_STATUS covered up to 4 GiB. | Half a million extents per request, planned under the volume's lock. | A reply covers 256 MiB, as behind the gateway. |
| Sockets had no TCP keepalive. | A client or forwarder whose host vanished kept its session forever, which blocked attach, restore and delete. | Keepalive, which gives up after 10 minutes. The test checks the socket options only. |
| `HTTP_PROXY` applied to loopback stores. | A local store was unreachable. | The proxy is disabled for them. The library's `*` exclusion does not match addresses, so two networks are listed as well. |

Reading the logs before the epoch CAS adds one round trip to a takeover, since the two no longer overlap. The alternative was
to keep the order and let the failed owner delete the volume. That needs a peer request, and exclusion against concurrent
acquisitions on that server, for a case that needs a damaged store.

An entry that arrives after its log was reclaimed was already deleted by the maintenance sweep, and now has a test. The sweep no
longer visits logs that have only their seal, which cost requests for every incarnation that ever ran.

## A failure that was the test's

`fio_verifies_mixed_sizes_before_and_after_a_crash` read zeros after the crash in 1 of 7 runs. libnbd's trace showed that in 6 of
48 jobs, fio 3.33 sent no flush after its last write despite `--end_fsync=1`, so those writes were never saved. The test now sends
a flush itself, on another connection. Its workload and its verification are unchanged.

`fsx_passes_on_ext4` failed once on an overloaded machine, because none of its six faults met a write that was not yet durable,
and the test requires a replay. It now adds kills until there has been one, and still fails if there is none.

## Second review

Each fault was reproduced before its fix, and has a test. Reading found no fault in TLS, the disk ring or prefetching.

| Finding | Effect | Fix |
|---|---|---|
| `detach` ended whichever attachment existed when it arrived. | A retry or a delayed duplicate ended a later attachment, which lost its unsent writes. | The request names the attachment. Recording its idempotency key in the manifest would not do: a request that finds no attachment commits nothing, so its duplicate would not be recognized. |
| A restore did not change a gateway's export name. | A client that stayed mounted through a clean detach, a restore and a new attach reconnected to other content. | The manifest has a gateway token, which a restore and an unclean end both replace. |
| The identifier of an idempotent request omitted the query. | A key that was reused for a `DELETE` with other parameters returned 204 and deleted nothing. | The query is hashed too. |

## Second reading of three test changes

By a model that wrote none of them.

| Change | Verdict |
|---|---|
| A fault-free simulation allows a disconnect after `abandoned_write_refused` (seeds 565, 1360, 3145). | Sound in kind, too loose as written. The design prescribes closing a connection instead of applying an old backlog, and all data is still checked. But one refusal, on any volume, excused every busy connection that was open at the time. Each refusal now excuses one disconnect, which is counted. It remains a limit of the product: a healthy client can be disconnected after a backlog of 1.5 s if another client writes the same range. |
| The gateway's export name stays the same after a clean restart (`attach/socket.rs`). | Correct: the old assertion required the name to come back, which was the bug. The new one is as exact, but did not test the consequence. The test now also requires the restarted gateway to refuse the first gateway's name. |
| The fio crash test sends its own flush. | Hides no fault. Unflushed writes may be lost, and the export promises that a flush on any connection saves them. The test no longer depends on fio's own last flush, but now fails unless a flush on another export name saves every write. The simulator checks flushes on the writing connection, and detects both flush mutations. The libnbd trace was not taken again. |

## Second reading of later test changes

By a model that wrote none of them.

| Change | Verdict |
|---|---|
| The exercisers add up to 12 kills until one has caused a replay (`6d29bb2`). | As strict. It only adds faults, and still fails without a replay. But all faults shared one timeout of 120 s, which an overloaded host then exceeded. |
| The exercisers' last kill comes while the store refuses a log entry, and the workload's timeout starts after it (`aa1c60c`). | As strict. It adds a fault and changes no assertion. Each step between two faults still has 120 s, so a hang is still detected; only the limit on their sum, which asserted speed, is gone. |
| The simulator's final `check` gets one attempt of 300 s instead of repeated shorter ones (`602d446`). | As strict. The step's limit is unchanged, and a call that hangs is no longer rescued by a retry. |
| A seed that disables flushes sends one in about 500 requests. | Not as strict: it changed the workload of 31 seeds that had failed by their CPU limit, and no seed was left without flushes. The checker's cost was the fault. Reverted. |
| 39 slow seeds and seed 20304 were listed in a comment and not run. | Not acceptable: each is a failure without a verdict. CI now runs them all. |
| The checker archives replaced unsaved writes (`15bf29a`). | As strict. A missing entry can only reject a read, a rejected block is evaluated again with the whole archive, and a test compares the verdicts with those of a checker that never archives. |
| The `fstrim` test turns off lazy initialization of inode tables (`21fff13`). | As strict. It removes unrelated writes, and its assertions are unchanged. |
| The control without replay accepts a wrong hash of any file (`21fff13`). | Weaker as an assertion, but sufficient for a control: it runs the script of the real test, which fails on that same mismatch. An I/O error or a failure before the final check still fails it. The stated cause was incomplete; see the next row. |
| The failover tests mount ext4 with `noinit_itable,commit=600` (`460abe3`). | Stricter, since more writes are unflushed at each crash. But a volume's first background checkpoint comes at a random time from 3 to 30 s, and could also save the write that the first kill must lose. The tests now take a snapshot first, which moves that checkpoint at least 27 s away. |
| The simulator accepts EPERM on an export that was advertised as read-only (`bc74f12`, seed 20304). | The test was wrong, and is now stricter: the flag needs an attachment during the handshake, only a modification may get EPERM, and none may succeed. |
| It deletes a restore's backup only while no request uses its name (seed 155882). | Sound. The product may reuse that name, and other snapshots are still deleted at any time. |
| Each of its gateway connections is a client of its own, and a close within a host is visible at once. | Sound. Connections never abandoned a write before, and that is how a Unix socket reports a close. |
| It accepts `failed_precondition` for a repeated restore, and no longer repeats a refused one (`fd3aaa7`). | Stricter: a refused restore must now never take effect. The fault test has the same change. |
| It accepts that code for any repeated call that had a cause for a refusal (`306222a`). | Sound. The API documents it, and a call without such a cause must still succeed. |
| The socket tests expect no empty export name (`e67fa58`). | As strict. They also require the first gateway's name to be refused. |

A new random choice in the simulator changes what every seed does. So a regression seed that passes after `bc74f12` is no
evidence about its original failure; the directed tests are.

## Third review

| Finding | Effect | Fix |
|---|---|---|
| `BLKFLSBUF` covers one block device, and not btrfs. | SIGTERM of a gateway under a mounted partition or btrfs dropped dirty pages, and reported a clean detach. | Partitions, holders and btrfs are written back too. |
| A server shut its async runtime down while other threads still polled. | A silent SIGABRT after a clean stop: [once in 1,400](fault-test.md#planned-operations). | The process exits without that shutdown (`end_of_the_main_future_drops_no_task_that_another_thread_awaits`). |
| A server that was stopped during an acquisition left that volume with its closed log. | The token changed in a planned restart. No write was lost. | A shutdown waits for the acquisitions under way. |
| A forwarded write could be applied after a resend on a connection that was already open. | It replaced newer data. | The owner [asks the forwarder](abandoned-writes.md#confirmation-by-the-forwarder). |
| A connection to the bare name survived an attach and a detach. | A write in its paused forwarder replaced the gateway's data. | It ends when the token changes. |
| A delayed attempt of a refused request could still take effect. | A refused restore or deletion happened later. | [Refusals are recorded](final-refusals.md). |
| A volume with a damaged map page or logged block held its server's trim point. | The log grew without bound. | It [spills its writes](damaged-volumes.md) into its own segments. |
| A gateway's default export name did not identify the volume. | A mounted client could reconnect to another volume on the same socket path. | The name always has a token. |
| NBD LIST read every manifest for a credential that covers few volumes. | | It reads only those of permitted names. |
| One unreadable log entry that no index lists blocked every volume of a dead server. | | A volume whose write sequence continues after the entry is recovered. |
| A kernel device could not reach a partial last block. | | Such a size is refused, unless `--sector-size 512` is given. |
| A damaged manifest failed every listing, and a lost one was taken for an unfinished creation. | The latter released blocks that forks referenced. | It is reported by name, and a forced deletion keeps what forks may need. |

## Not fixed

| Finding | Effect |
|---|---|
| An owned volume whose manifest is damaged can commit nothing, so it holds its server's trim point. | The log grows until the manifest is repaired or the volume is deleted with `--force`. |
| After an unreadable entry that no index lists, a dead server's volumes that have no later record cannot be recovered. | Nothing shows that the entry held none of their writes. Their snapshots stay readable and can be forked. |
| The store's loss of a log's last entries is not detected if no renewal or later entry recorded them as committed. | The writes of at most one renewal interval would be missing without an error. It needs a store that loses confirmed objects. |
| A server that dies between creating its log state and its member entry leaves the state `Open`. | One small object. |

## Compared with sources

### The NBD specification

`doc/proto.md` of NetworkBlockDevice/nbd at `d420410`, from the introduction to the error values, against `crates/nbd`, the
server's listener and dispatcher, and the gateway's front end.

| Requirement | Finding |
|---|---|
| TLS 1.2 must be supported. | Only 1.3 was. Fixed. |
| Requests before DISC must be handled. | Writes were dropped if the client's close arrived first. Fixed. |
| `NO_HOLE` provisions the range. | It has no effect, since a store has no space to reserve. Documented. |
| A stopping server should finish its requests, or answer ESHUTDOWN. | It closes its plain connections instead. The kernel turns ESHUTDOWN into EIO, whereas a close lets QEMU reconnect and resend. |
| Only a violation by the client allows a hard disconnect. | The server also closes after a failover or an abandoned write, because no reply could be right. |
| A server without a fixed-newstyle client runs without TLS. | One with credentials still requires TLS, since it would otherwise be open to anyone. |
| GO repeats the information of the INFO before it. | It differs if a resize or an attach came between them. |

No mismatch: client flags, padding, the error of each option, ABORT with data, STARTTLS before and after TLS, block sizes,
the wildcard and the replacement of metadata contexts, `SEND_DF`, structured errors of READ, `REQ_ONE`, FUA on every
command, `CAN_MULTI_CONN`, and the error values for ranges, flags and read-only exports.

### Linux

`drivers/block/nbd.c` at `66e72a01` (sizes, timeouts, sending, replies, and the netlink commands), against `gateway/src/kernel`.

- A timed-out socket is marked dead before its request is requeued, which the check for abandoned writes relies on.
- A reply must use the request's socket and must not precede the end of its payload. FLUSH has no range, and an error has no payload.
- CONNECT gives EBUSY while the device is configured or open, which is what keeps a gateway from resuming a mounted device.
- RECONFIGURE needs the backend identifier, and freezes the queue. DISCONNECT waits for the receiving threads. The gateway
  therefore must not, and does not, run them on the thread that serves the device.
- The mismatches were outside the driver: `BLKFLSBUF`, and the partial last block. Both are in the third review.

### Amazon S3

Excerpts of its documentation of conditional writes and of errors, and `object_store` 0.14.3. Nothing ran against S3.

- The library's mapping of 304, 404, 409 and 412 for both conditional PUTs agrees with `s3/errors.rs`.
- 412 is final, and 409 is retried. After a 409 on `If-Match`, S3 advises fetching the ETag first. The client keeps its ETag, on
  purpose: the retry then gets 412 if another write has won.
- A PUT that returns 500 may have been applied, and is resolved by reading. `RequestTimeout` has status 400, and is retried.
- S3 refuses a request whose signed time is 15 minutes off. So a wrong wall clock is safe, but takes a server out of service.
- The start-up test did not verify the order of LIST or `start-after`, and a key that DeleteObjects refused was retried for ever. Both are fixed.
