# The manual, checked against the code of format version 5

A model that had written none of the code read each page. A script checked the links, the anchors, and the names of options, variables, metrics and tests. The model compared the changed constants
and the help of each command with the pages, and ran their examples. It did not derive the unchanged limits from the code again.

## What was wrong

| Subject | Finding | Change |
|---|---|---|
| Promises | Four statements were weaker than at `a43bc3ed`. Three bugs stood among the limits of the fault model, and two among what is not promised. | The statements are restored, and the bugs are known issues. |
| Open bugs | 19 more were stated only on another page or in the journal, and had no test. | Each has a row. All but the excess of the memory limit have an expected failure. |
| Architecture | A replicated log's state was said to change every 1.5 s. | It is 0.5 s. |
| Monitoring | Two critical alerts had no row. | Added |
| Help | The defaults of a backup's `--endpoint` and `--region`, `prune --keep` and `drain` were outdated. | Rewritten |
| Changelog | It lacked the step for a read-only `/sys`, and mixed steps with changes of behaviour. | The steps are ordered. |
| Figures | Six pages had measurements of earlier releases. | They are [in the journal](benchmarks-of-earlier-releases.md). |

**Wrong guesses.** The manual said that a drain does not complete while its log's shard is down. Its test showed that it ends, and reports a remaining replica.
The first test of a warm-up's stall saw no commit above 100 ms, since a volume without logged writes or an attachment gets no warm-up. With one logged write, a commit took 275 ms, in virtual time on a link of 1 Gbit/s.

**Not reproduced.** No test shows an RSS above `memory_limit`. [Twelve further runs](memory-limit.md) did not repeat the one that exceeded it, and none has thousands of snapshots on many owned volumes.

## Installation

All runs used a release build of `bc7a05d4`, on a machine with a load average of 60 to 70 on 32 cores.

| Check | Result |
|---|---|
| `scripts/test-package`, in a new clone | All seven boots passed, in 20 minutes. |
| Its first three boots, with the package of `a43bc3ed` as the one that is upgraded | Passed |
| `cargo install --locked --git file://... snapdisk`, with the dependencies already compiled | Installed |
| The README's quick start with a socket, with both binaries | Passed. The read after the owner's kill took 0.55 s. |
| The examples of the pages on the API, snapshots, isolation, classes, settings, images, tenants, backups, the agent, security and the emulator, with both binaries | Passed |

That machine has no NBD driver, so only the package's guest ran a kernel mount. The example of `nbd-client` with TLS was not run.
