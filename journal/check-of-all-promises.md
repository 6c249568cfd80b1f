# An independent check of the promises, on real processes

A model that had written none of the code recorded what clients sent and received under faults, and checked the record offline. The recorder shares no code with
snapdisk, and is not in the repository. Each server, gateway and store had its own network namespace, and each server its own ext4 image. The cluster shared 4 cores of a busy machine.

## What was checked

| Promise | Evidence in the record |
|---|---|
| Durability, read-after-write, no silent loss | Each read and block status, against all writes of its bytes. A gateway, a handover and a planned event may lose nothing. |
| Single writer, continuity, order | No two tokens or attachments are served at once. Old names are refused. No abandoned write replaces a later one. |
| Snapshots, forks, restores, `--fork-of` | They are complete, crash-consistent and equal in every read, and `diff` omits no change. |
| One outcome | Calls that time out after 30 to 300 ms are repeated on other servers, and the lists show one effect or none. |
| Single-writer volumes | No write is acknowledged after another connection's. |
| Backups | A restored volume has each write that was flushed before the command, and its snapshots, beside prunes and interrupted runs. |
| Quotas | Four callers at a quota never exceed it, no refusal lacks a cause, and the final counts are exact. |
| Encryption and purges | No file of the store or a server has plaintext. Nothing of a tenant is readable or listed after its purge. |

Servers were killed, paused, throttled, drained and cut off, alone or together, in both classes, and with TLS in 17 runs. Their clocks were stopped 122 times, for up to 30 s.
Disks were frozen, lost power, or came back old (33 times) or empty (26). The store failed, hung and answered ambiguously. Gateways and agents were killed, paused, reloaded and replaced.

| Build | Runs of 60 to 100 s | Answered requests | Faults of the cluster | Faults and handovers of gateways |
|---|---|---|---|---|
| `a43bc3ed`, release | 10 | 570,859 | 371 | 250 |
| The first build with encryption, debug | 8 | 455,312 | 249 | 177 |
| With the fixes of encryption, before their merge, debug | 14 | 708,489 | 370 | 282 |
| `06dd7d67`, debug | 14 | 586,472 | 323 | 203 |
| Total | 46 | 2,321,132 | 1,313 | 912 |

All but the first row had encrypted tenants. The runs include 234 handovers, 332 restored backups, 334 purges and 10,610 calls at a quota.
**None had a lost saved write or a wrong read.** The checker reported eight kinds of corruption that were put into a clean record, and a run whose clients skipped their flushes.
It does not cover kernel devices, damaged objects, memory, or latency below 10 s.

## Reports that were the checker's errors

- An export name changed after a kill during a detach. The manual allows that if no server supplies the last write within 3 s, so the checker now accepts only that case. It did not occur again.
- A server's exit cut off the streamed response of a backup or a purge, which the checker took for its result.
- A server exited because the store rejected its start-up test with an injected 401, as the manual says.

## Other runs

- The fault test passed 30 minutes with `--durability mixed` at `a43bc3ed`, with 1.5 million checked replies.
- A QEMU guest with a kernel device was saved with its memory, and ran twice. In 4 of 4 trials, exactly the fsync of the stored write succeeded.
- Of 151 cases from earlier bug reports, 148 passed. One shows the limit of abandoned writes, and one the known stall of a move at the start of an outage. One needed a larger write to reach a segment, and then passed.

## Finds

Random faults found nothing. Reading the code for what it assumes, and then testing that, found these:

- [Four gaps around missing and destroyed keys](missing-keys-and-paused-purges.md), one of which lost acknowledged, unflushed writes.
- [A clone of a virtual machine could prove the exit of a running server](clone-proved-an-exit.md).
- [Replies that waited for their own backlog](replies-waited-for-their-own-backlog.md), from the logs of a failed test.
