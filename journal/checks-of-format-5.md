# The last checks of format version 5

Independent tests, by a model, found 15 bugs in `bc7a05d4`, and then 7 in the fixes of those, of which 5 were regressions. All but two have their own entries: an export fails cleanly if its server stops, as the manual now says, and `status` still says that the upgrade waits for a dead server of the previous release after the activation. No independent test has seen the fixes after `b69020c6`.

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
