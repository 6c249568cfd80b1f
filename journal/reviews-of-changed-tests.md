# Reviews of the tests that changed after `1bc0a28`

Each was read by a model that had not written it. None of the reviews ran the tests.

| Change | Verdict |
|---|---|
| The restored latency limit, stall limit and release check; the two log tests without manual help; the whole replica sets | As strict as their first forms. |
| The simulator's false 412, its release of held PUTs, and the monitor's exemptions | Stricter. `takeover_seals_the_set_that_a_first_version_omits` now needs `volume recover`, which is a loss of availability. |
| Damage tests delete an entry's copy too; `commits_end_soon_after_an_outage_of_slow_shards` has 16% more bandwidth | Required by the copies. The assertions are the same. |
| Expected failures that became regression tests | As strict or stricter. The rewrite of 5,100 snapshots is no longer run on a server. |
| The latency limit allows a gateway's wait for a close | The old check was wrong. The wait of any gateway counts. |
| The excuse for a backlog beside another writer | It stays while that bug is open. |
| The simulator awaits the repair of a log state after a restore, and of replica sets before a round | No assertion changed. |

## Exemptions that were wider than their reasons

| Exemption | Now applies only |
|---|---|
| A gateway's disconnect after a pause | If the other write had no acknowledgement when the refused one began. `write_that_follows_the_other_acknowledgement_is_ordered` tests that. |
| The fault test's disconnect during an attach | To readers |
| A refused snapshot after a stopped clock or a change of the owner | If the age that the owners must have measured is too short. The store monitor sums their running times from the manifests' applications, and omits the interval before each earlier owner's last manifest, whose build time it cannot see. It now detects `loss-age-not-passed-to-next-owner`. |
| The pause of 500 ms between interleavings | With write buffers below 1 MiB, and after the three rounds that fail entry PUTs. In seed 104869, such an entry's retry delayed the next round's commit by 385 ms. |

## A closed log before a snapshot

Seed 658 at `370fd51` reported a snapshot without an acknowledged, unflushed write. The owner's log had been closed 0.2 s before the call, so that
write was already lost. The check inferred an earlier failure only from a takeover within half a lease, and the successor was paused for longer.
It now also counts a log that is closed, with no lease left, when the call begins.

## Further reviews, also by reading

| Change | Verdict |
|---|---|
| The closed log above; the deleted copy in the test of `volume recover` | The old checks were wrong. The new ones are justified. |
| An owner with a broken path to one shard | Stricter on data. Its failover is now an expected failure. |
| `interrupted_writer_leaves_no_damaged_upload` | No client could satisfy the old test. The new one is weaker, but right. |
| The resize with an unseen request; no rebalancing in the test of wiped disks | The old tests had races. The new ones are as strict or stricter. |
| The simulator's narrowed exemptions and new rounds | No assertion is weaker. Some earlier faults are up to half as frequent, and one mutation now covers two call sites together. |
| A move after an earlier manifest is put back | Weaker: that move is now refused, so the test uses a shutdown. |
| The other changes for the version record | As strict, with one narrow exemption. |
| A compaction's progress is measured by the live roots | See below. |

## The last reading

A model that had written none of them read the 25 test files that changed from `4cb731c` on. Less strict but justified were `fleet.rs`,
`invariants.rs`, `damage.rs`, `interleavings.rs`, `load/gateway.rs`, `damaged_state.rs` (which waits 40 s instead of 10) and `startup.rs`.
Three checks of the simulator were questionable, and another model then narrowed them:

| Check | Was | Now | Run on |
|---|---|---|---|
| `unattended.rs` | One dropped segment restarted the 100 s, also if the compaction then stopped. | It also needs a new root in the last 50 s, as at `b6486e6`. | 821 seeds with small tasks, none of which needed a restart |
| `latency.rs` | 0.1 s for each wait of any gateway, without a limit | Only the time in which the request's own gateway waited during it, and at most 0.8 s | 638 seeds without faults. No request got over 0.3 s, and no gateway's used over 70% of the rest. One seed found [a bug](write-with-two-partial-blocks-starved.md). |
| `capture.rs` | Any server's reading of a pending loss permitted a refusal. | Only if the manifest names an earlier incarnation of that server, with no attachment and an incomplete epoch | 1,383 seeds, with 21 such refusals |

Those runs ended after the step that has the check. `capture.rs` still permits two refusals that `b6486e6` did not: if the age that
the owners can have measured is below the call's duration, and of a first attempt just after an attachment's end. The server no longer accepts a request
for being young, so it must refuse both.

## Five files between `b6486e6` and `4cb731c`

Read by a model that had written none of the changes.

| File | Verdict |
|---|---|
| `isolation.rs` | A cold read may take 80 ms instead of 60 without a trusted clock. Justified: it takes 70 ms with the confirmation, and the trusted mode keeps the old limit (50 ms). The usage test ignored its writes' replies without need, and checks them again. |
| `temporary.rs` | Stricter: objects that only have temporary names must survive. |
| `harness.rs` | A load reads its eight blocks at once, so a round's stall includes one confirmation instead of eight. Less strict but needed: with successive reads a round takes 0.4 s, and 20 of 111 tests fail. The data checks are the same. |
| `upgrade.rs` of the fault test | As strict. It reads the old version from the bucket, and the end-to-end tests assert that version. A version 2 bucket also has frames of version 1. |
| `life_cycle/catalog.rs` | Stricter: a late duplicate must return its first result, and still has no effect. |

## The operator of `1e60a8c`, and the other final changes

Read by a model that had written none of the changes.

| Change | Verdict |
|---|---|
| `latency.rs`, `capture.rs`, `unattended.rs`, `isolation.rs` | Stricter |
| `last_entries.rs`, `last_replica.rs`, `tests/tail.rs`, `loss_guard.rs`, `activation.rs` | As strict |
| `store/monitor.rs` | Looser, but narrow and justified |
| `rewrite_of_the_marker_just_before_a_crash_is_no_copy` | Formerly an expected failure. It now expects a refusal and a confirmation instead of an unattended start. |
| The operator who runs `declare-lost` in the simulator and the fault test | Looser than needed. Another model then narrowed it, as below. |

| Operator | Was | Now declares only |
|---|---|---|
| `member_faults.rs` | Also helped after two rollbacks and a restart, or corrupt reads, a destruction and a restart. Both had to recover unattended before. | If two members may lack a replica. Corrupt reads never count, and a rollback counts only if a waiting log's replica on that disk is newer than the image. |
| The simulator's `faults/replicas.rs`, and the fault test's `replica_disk.rs` | Declared either unreliable server whenever it was awaited, so a wrong wait for a single wiped disk passed. | Once both disks have been damaged. In the simulator a period of corrupt reads counts, since it may overlap the scan after a restart. |

The first 1,800 seeds and three runs of the mixed fault test then passed, and no narrowing had to be dropped. Nobody else has read the narrowing.
Two exemptions remain wider than their reasons: a corrupt byte counts even if it misses the replica, and in the second row a disk counts as damaged for the rest of the run.

An independent reading, by a model, judged the narrowed operators stricter, and the deletion of a member entry as strict. It judged the simulator's exemption of one message of `gc` looser,
but justified. QEMU's single thread gives up parallel CPUs; with it, the test of signals still showed its bug in a build without the fix.
Another reading accepted the simulated outage's wait for disk space. It rejected marking the two tests of 150 servers as expected to fail, which would hide their later limits, so they are unmarked.
