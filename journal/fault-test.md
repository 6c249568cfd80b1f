# Faults on real processes

## Problem
The simulator does not run the thread pool, real sockets, the S3 client, the HTTP API or the cache
file. The promises also had to be checked by someone who wrote neither the system nor its checker.

## Options
| Option | Outcome |
|---|---|
| Run the simulator's workload on real processes | Rejected by reading. It reads manifests from the simulated store and knows when each fault happened, which a run on separate machines cannot. |
| Record, and check the file afterwards | Not built. A run writes about 30 MB of history a minute, and a failure would be reported long after the logs of its cause had rotated away. |
| **Check online, and write the checker's input to a rotated file** | Chosen. The file is for diagnosis; no command checks it again. |

The checker never forgets a snapshot, so each volume's family has its own and is deleted after 5 minutes.

Cuts go through proxies, so the test needs no privilege. Gateways learn the advertised addresses, so
they share the servers' links, and only plain clients can be cut separately.

When the test was written, a delayed `detach --force` could end a later attachment (since
[fixed](review-findings.md#second-review)). The test must treat any error behind a gateway as a
failure, so it uses only `attach --force`.

## What is promised, and what checks it

From `docs/`, by a model that wrote none of the product. *Added* marks what the fault test did not check before.

| Promise | Check |
|---|---|
| Durability, read-after-write, single writer, order, no flush over a lost write | The checker, on every reply |
| Block status reports no hole over data | The checker. *Added:* no connection had negotiated it, nor structured replies |
| A snapshot is complete and constant; a fork and a restore equal it | The checker, on full reads |
| A gateway's client sees no error | Any error or disconnect fails the run |
| A damaged cache costs only time; GC deletes nothing that is referenced | Any EIO fails the run; `check` |
| A move, a drain or SIGTERM loses no write, keeps tokens, and keeps connections to running servers | *Added:* `--planned`. The test always allowed a failover |
| An attachment is exclusive, and a replaced gateway never writes again | *Added* |
| Attach and restore change the token; an unclean end and a restore change a gateway's export name | *Added* |
| Requests that precede DISC are answered | *Added* |
| Resize, fork and restore give the right size | *Added* |
| A repeated request has its effect once, a refused one never, and what was deleted stays deleted | *Added:* the lists of volumes and snapshots, and refused exports |
| Content of scheduled snapshots, `snapshot diff`, expiry of attachments, damaged objects, TLS | Not here. The simulator or the end-to-end tests have them; `check` verifies scheduled snapshots' blocks |
| Stall times | Reported, and not asserted, since they depend on the host |

## Is it strict?
Nine of the simulator's mutations were built into a real server, and each was run once. With none
switched on, the same binary passed 4 minutes.

| Mutation | Seconds to failure | Reported as |
|---|---|---|
| `read-without-lease` | 4 | a write succeeded on an attachment that seemed to have lost one |
| `snapshot-without-checkpoint` | 4 | a snapshot missed a write |
| `gateway-does-not-replay` | 5 | a read missed a write |
| `block-checksum-not-verified` | 13 | unexpected data |
| `no-watermark` | 16 | EIO |
| `partial-write-merged-with-stale-block` | 19 | a write succeeded on a token that had lost one |
| `bare-name-is-write-back` | 45 | a read missed a write |
| `flush-acknowledged-when-entry-is-built` | 45 | overwritten data |
| `takeover-keeps-token` | 46 | a read missed a write |

The first looked like a false alarm, since 4 s leaves little time for a takeover. The history showed
a reader on a server that had been cut off 1.7 s earlier, while the gateway wrote through another.

The checker is weaker here than in the simulator in one way: it must allow a failover at any time. So
a flush saves only its own token's writes, and a missed unsaved write is reported only when that
token is next used. Every client therefore ends with a flush.

## What it found
- **A map page with unordered segments was accepted** (the `pages` fuzz target, behind a valid
  checksum). Encoding it again overflowed a subtraction. Only the segment table checked the order;
  now the shared decoder does.
- **No test held a compaction between its upload and its commit**, only a checkpoint. The new one passes.
- The first run died of SIGHUP. Its shell had exited while a server was stopped, and the kernel hangs
  up an orphaned process group with a stopped member. Each child now has its own group.

## Planned operations

A first version of `--planned` had failed once, and its output was lost. This one found two faults in
`460abe3`, and either can have been that failure. Neither lost data.

| Run | Stops of a server | Result |
|---|---|---|
| Readers had to stay connected too | 4 | Two false alarms: attach and detach close every plain connection. Readers are now exempt. |
| Faults up to 8 s apart | 372 | **SIGABRT without a message** after one clean stop. The shutdown of the async runtime drops tasks, and a thread that still awaits one resumes a panic. Found by reading; it did not recur. |
| Five times as many faults | 1,000 | Passed. A stop lists the members before it lists its volumes, and with equal latencies any acquisition ends first. |
| Half of the store's requests also delayed by up to 400 ms | 17 | **A token changed.** The server exited with status 0 while it was acquiring a volume, which was then recovered from its closed log. A second such run passed 435 stops. |
| The same, with both fixes (`5ce7284`) | 1,094 | Passed. |

## Runs
The fault test used debug builds. Everything ran on a 32-core machine that other work had oversubscribed about twice.

| Servers | Volumes | Minutes | Checked replies | Server / store / gateway faults | Longest gateway request | Result |
|---|---|---|---|---|---|---|
| 3 | 6 | 22 | 1,963,870 | 266 / 80 / 141 | 8.7 s | passed |
| 5 | 8 | 12 | 1,461,692 | 219 / 43 / 87 | 9.8 s | passed |
| 2 | 6 | 9 | 715,447 | 103 / 33 / 59 | 9.5 s | passed |

A fault lasts up to 8 s. From minute 13 of the first run, the test's resident memory stayed between
320 and 336 MiB, and its directory between 0.8 and 1.5 GiB.

### Separate machines
Five virtual machines of 2 cores: the emulator on disk with 20 ms of latency, three servers with an
8 MiB write buffer and small caches, and the fault test with `--api`. All were release builds from
before the two forwarder fixes in `simulation-bugs.md`. A power loss killed a machine's processes without
closing their sockets, and dropped its unsynced writes. One run of 320 s **passed**.

| | |
|---|---|
| Power losses | 11 of a server and 4 of the store; once of all servers together, and once of those and the store |
| Partitions of about 10 s | 6: a server from the store and its peers (1), or from the client too (2, one with a power loss); the store's responses to one server; all servers from each other; the store from all |
| Gateway kills / pauses | 10 / 24 |
| Volumes recovered from another incarnation / fenced servers | 22 / 4 |
| Checked replies | 364,426, of which 128,219 through gateways |
| Moves / snapshots / forks / restores / collections | 227 / 165 / 61 / 36 / 177 |
| Read in full | 9.5 GB, with 248 snapshots |
| Longest gateway request | 15.6 s |

One collection skipped a volume that waited for its gateway's replay. No control run with the store's
`fsync` removed was made, so the run does not show how often a power loss met an unsynced write.

### Fuzzing and exercisers
| Fuzz target, 2 minutes on one core | Inputs (millions) |
|---|---|
| `blocks` | 22.1 |
| `gateway_frames` | 12.0 |
| `log_entries` | 17.8 |
| `nbd_client` | 4.6 |
| `nbd_server` | 9.2 |
| `pages`, after the fix | 7.2 |
| `records` | 4.3 |

`fsstress` (4 processes) and `fsx` (direct and buffered) of xfstests 63a29724 passed once each on
ext4, XFS and btrfs, under the six faults of `exercisers.rs`, with a clean `fsck` or scrub.

## One hour

Commit `0b6bffd`, a release build with 3 servers on an 8-core machine: **passed**, with 5,496,976
checked replies (1,785,126 through gateways), 755 server faults, 202 store faults and 414 gateway
faults. It read 84.6 GB in full, with 3,906 snapshots. The longest gateway request took 13.0 s.
Collections reported 63 problems; those that were read were volumes that waited for a gateway's replay.
The fixes in `simulation-bugs.md` from the long seed runs came later, and have had only the 90 s run.

## Kernel tests that depended on ext4's timing

Each failed once. `review-findings.md` has the second reading of these changes.

- `fstrim_fails_after_the_stall_timeout_and_the_device_is_reusable` found no message about the failed
  discard. The kernel log was full of failed writes to the inode tables, which points to their lazy
  initialization and the log's rate limit. The test now turns that off; its assertions are unchanged.
- `ext4_is_corrupted_without_replay`, the control, demanded a wrong hash for one particular file.
  That file was intact and another was corrupt. It now demands a wrong hash for any file.
- In the next run, `ext4_survives_kills_pauses_and_moves` failed its precondition that some write was
  replayed. Both tests assumed that ext4 does not flush unasked, so they now mount it with
  `noinit_itable,commit=600`.

## Replicated volumes and resumed gateways

Listed from the manual by a model that wrote none of that code. *Added* marks what nothing checked before.

| Promise | Check |
|---|---|
| Durability, read-after-write, snapshots and the single writer hold for `replicated` volumes, through the crash of all servers and two lost or old disks | The checker on every reply, with `--durability`. Only the simulator loses unsynced sectors. |
| A change of the class, a drain and SIGTERM lose nothing | `--planned --durability mixed` |
| The store has a write within 0.5 s; commits continue without the store or a peer | The simulator's rounds, since these depend on time |
| The loss of all three disks is never silent | The simulator compared the tokens. *Added:* an attached gateway, whose saved write is wiped or rolled back on all disks, and `declare-lost` with real processes (`attach::replica_loss`) |
| A backup of crashed servers opens after `declare-lost` | *Added*, in the simulator |
| A resumed gateway keeps its export name and every acknowledged write | `attach::resume` had one server fault at a time. *Added:* the checker on every reply, under all faults, with a second kill during the resume |
| A reload closes no connection, and an attachment stays exclusive while its gateway restarts | *Added* |
| Missing state is never resumed | *Added:* the kill that precedes a forced attach deletes the state, and the old export name must be refused |
| The stalls of a resume and a reload | Not asserted, since they depend on the host |

### Three failures in one CI run

Three of the four runs of the fault test failed within 15 s, and their messages were lost. The first guess was that two
CI runs had disturbed each other. The kept directories showed the same gateway panic in each, "the write buffer bounds
the ring". It came from an uncommitted attempt at a smaller ring (`gateway-resume.md`): the assertion was on another
line than in the commit, and one run had written 4.9 MB in all, while the committed ring held 33 MiB. The committed
source (`d1e017c`) then passed 23 runs of 90 s in those three modes, with a load average of 45 to 95 on 32 cores.

### Runs with resumes and early takeovers

Debug builds with 4 volumes, on machines of 8 cores that simulations oversubscribed two to three times. All passed.

| Commit | Options | Minutes | Checked replies | Resumes / reloads |
|---|---|---|---|---|
| `d835557` | none | 8 | 299,345 | 80 / 44 |
| `d835557` | `--durability mixed` | 8 | 307,739 | 46 / 29 |
| `d835557` | `--durability replicated --servers 5` | 8 | 331,552 | 74 / 40 |
| `d835557` | `--planned --durability mixed --servers 4` | 8 | 361,649 | 0 / 158 |
| `3419f5f` | `--durability mixed` | 6 | 196,299 | 56 / 18 |
| `3419f5f` | `--durability mixed --servers 4` | 6 | 284,219 | 64 / 26 |

## Long runs before format version 4

With `--durability mixed`, a run of one hour passed at commit `3c53216` with 2.9 million checked replies, and two of 30 minutes at `55d3a9f`.
An independent checker found no lost saved write or wrong read there in 16 runs, 8 of them with TLS, of 756,832 requests and 948 faults.
