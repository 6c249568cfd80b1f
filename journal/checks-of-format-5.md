# The last checks of format version 5

Independent tests, by a model, found 15 bugs in `bc7a05d4`, and then 7 in the fixes of those, of which 5 were regressions. All but two have their own entries: an export fails cleanly if its server stops, as the manual now says, and `status` still says that the upgrade waits for a dead server of the previous release after the activation.

| Check | Commit | Result |
|---|---|---|
| A record of the clients' requests under 19 profiles of faults, 2 minutes each, with a checker by a model that wrote none of the code | `b69020c6` | No lost write, stale read or changed snapshot. Two profiles reported one violation each; see below. |
| A rolling upgrade from `a43bc3ed` in both classes, with its gateways and an agent, and killed servers | `b69020c6` | 155,000 requests and 3.6 GB compared, without a difference |
| Backups of `a43bc3ed`: list, verify, restore, continue and prune | `b69020c6` | 140 exports compared, without a difference |
| The scripts of the bugs that earlier releases fixed | `5f90bc03` | 149 of 150 pass. The other shows [a limit](../docs/nbd.md#abandoned-writes). |
| The scripts of the losses of `a43bc3ed`, with and without their triggers | `b69020c6` | 35 of 35, both ways |
| Those of its hangs | `b69020c6` | 42 of 44. The others are known issues: a move at the start of an outage, and forks that are backed up one at a time. |
| Those of its collapses under overload | `b69020c6` | 9 of 9 |
| The fault test for 30 minutes, with both classes | `b69020c6` | Passed |
| `scripts/test-package`, and the quick start with a socket | `2af35b74` | Passed |
| The simulator's seeds 30000 to 34999 | `2af35b74` | Passed |
| All tests, twice | `2af35b74` | The first run passed. Beside more load, [a move](move-with-an-unknown-result.md) and [moto](race-of-conditional-puts-in-moto.md) failed once each. |

The simulator's results are [in the manual](../docs/simulation.md), and the timings in [their own entry](benchmarks-of-format-5.md).

**The two violations.** With corrupt manifests, a repetition of a successful deletion got `internal`, with the message that it had taken effect. [The API](../docs/api.md) states that for a lost manifest.
Under overload, the load generator exited since a server closed its connection while it connected. Neither was reproduced or traced further.

**What the record cannot check.** It has no kernel devices, and checks few of the promises about durations. Stalls during a fault are mostly unchecked.

**A wrong guess.** The fixes had passed their own tests and a review by reading. A test of the real programs still found a loss in one within 15 minutes, and the simulator found [a wrong snapshot](expiry-of-a-running-gateway.md) in another.

## After a failure in CI

`2f4e88fa` failed CI in [one test](btrfs-mount-beside-a-dead-gateway.md). Three more independent tests, by a model, then found 16 new bugs in that code. Ten are fixed, three in part, and three are known issues.
Two further ones tested those fixes. They found one regression, [in recounts](recount-forgot-a-volume.md), and three incomplete fixes, of which one is now complete. No independent test has seen that last change.

| Check | Commit | Result |
|---|---|---|
| The record of the clients' requests, in 45 runs with 2.2 million answers and about 1,430 faults | `2af35b74` | No lost write. The repeated deletion's `internal` was traced to the corruption of its tombstone, as the API states. |
| The same, in 14 profiles of 90 s | `61cab8f8` | 13 pass. The other has one such `internal`. |
| A rolling upgrade from `a43bc3ed`, with stopped and with killed servers | `61cab8f8` | 285,000 requests and 252 exports compared, without a difference |
| Backups of `a43bc3ed` | `61cab8f8` | 134 exports compared, without a difference |
| The scripts of the losses of `a43bc3ed`, with their triggers | `61cab8f8` | 35 of 35 |
| `.ci/run`, beside other load | `61cab8f8`, `f1bd0552` | Both passed |
| The end-to-end tests, seven times beside other load | `2f4e88fa` | [One failure](signal-misdirected-a-reply.md). 1,035 runs of 97 of them showed [a second](source-replaced-the-history-entry.md). |
| The same, five times | `61cab8f8`, `f1bd0552` | No failure |

**What repetition finds.** The test that failed in CI passed 200 repetitions, and was reproduced only after a reading of its log. Five intermittent failures had five causes: two in the product, and three in assumptions about the kernel or moto.

**Remaining risks for a run.** [A guest's crash at its boot](crash-of-a-qemu-guest-during-its-boot.md) has not recurred. From 00:00 to 06:00 UTC, a test's volume can get its nightly snapshot, which would fail a few tests.
A review estimates 0.2% for a run. The tests keep the default schedule.

**Leads that nobody has traced.**

- One of about 320 correct migrations, from a source of `a43bc3ed` beside two overlapping moves, was refused. No write was lost.
- `reload --agents` waits its full 60 s for an agent that exits meanwhile.
- The duplicate of a `detach` of an absent attachment can get another status than the first attempt. Neither changes anything.
- By reading: two tenants of one name that are created in the same second share an identity, and a creation that stalls across the reuse of a name can land in the new tenant.
- By reading: the loss of a name record during a creation can give two volumes that name, and a paused run of a schedule can expire snapshots by a retention that has since been lengthened.
