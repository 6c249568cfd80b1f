# Bugs that the simulator found

Seeds are as of the commit at which they failed; any change to the simulated code shifts a seed's
run. CI once repeated the 123 seeds that had failed, but after such changes they were only further random seeds, so
that list is gone, and [directed tests](former-regression-seeds.md) replace it. None of the first table's bugs broke a [promise](../docs/promises.md).

| seeds | symptom | cause | fix |
|---|---|---|---|
| 67 and 17 others of the first 1,000 | Log entries remained after everything was deleted and collected. | A late duplicate of a PUT recreated an entry below the trim point. The owner deletes entries only when its trim point advances, and `gc` skipped open logs, so an idle server leaked it. | `collect_log` also deletes below the stored trim point of an open log. |
| 915 | A deletion took effect and returned `NotFound`. | The owner's reply was lost. The router then tried to acquire the volume, found it deleted, and reported that without looking for the request's identifier. | After `NotFound`, the edit is evaluated against the stored manifest. |
| 5800 | Without any fault, the final verification timed out, while two volumes were acquired, compacted and released more than 100 times each. | A release restarts a history rewrite, and the router repeats it without a timeout. The volume counted as idle until the rewrite's first upload, and the end of one compaction released the volume beneath another. | A compaction counts as a user of the volume from its start. |
| 28 | A planned move closed a connection with a backlog. | The write history that travels with a move had no ranges, so every recent write looked like a conflict. | The ranges travel too. |

## Biased seeds

Uniform faults had found the overwritten write of a dead forwarder 3 times in 204,000 seeds. These biases were added:
a crash while a partition holds the server's last bytes, a second open connection on which the client resends at once,
clients that give up after 0.3 s, DISC before a close, a shutdown during a held request of an acquisition, and duplicates
of API calls that are up to 16 s late. With the confirmation of forwarded writes removed, 353 seeds now find that bug.

| seeds | symptom | cause | fix |
|---|---|---|---|
| 12, 13, 39 and 166 of the first 300 | A shutdown succeeded, and the server still owned a volume, whose export token then changed as after a crash. | An acquisition that had started before SIGTERM completed after the volumes were released. | The shutdown refuses new acquisitions, and waits for running ones. |

## Accepted behaviour

Seeds 565, 1360 and 3145: without any fault, a plain connection is closed when its socket has not
been idle for the stall limit and another client writes an overlapping range. The server cannot
tell that from an abandoned write (`abandoned-writes.md`), and closing is safe. A fault-free run
allows a disconnect only if a server has counted that refusal and the connection was that busy.

## Errors of the simulator itself

| seeds | error |
|---|---|
| 13 and 15 others | It read only the first page of the volume list. |
| 87 | It left the attachment of a crashed gateway in place, and then required a snapshot, which waits for that gateway's replay or expiry. |
| 43 of the first 100 | It expected `AttachmentEnded` from a gateway whose volume was deleted. The gateway reports the deletion itself. |
| 20304 (commit 5561573) | It allowed EPERM only for an attachment after the handshake. A forwarder was paused during a handshake that overlapped a detach, and correctly advertised a read-only export. The client now checks the flag: it needs an attachment during the handshake, and every modification must then fail. |
| 155882 | It assumed that no snapshot name comes back. A restore's backup was deleted, the next backup got the same name in the same second, and a fork by that name took the new one. A backup is now deleted only while no request uses its name. |
| 2067 | A fork read its source just before the deletion, and then found the recorded refusal of its own duplicate. It correctly returned `FailedPrecondition`, which the model allowed only for restores. Any repeated call that has a cause for a refusal may now return it. |

## The first run of 204,000 seeds

53 seeds failed. The fixes shifted them, so only the directed tests named here pin a cause.

| seeds | symptom | cause | fix |
|---|---|---|---|
| 7682, 76540, 106284 | **A saved write was replaced by an older one.** | A forwarder was killed or shut down while the owner held its backlog, and the close was behind a partition or that backlog. The client reconnected after 0.2 s, before the resend time. | A new connection's first write waits for such links (`abandoned-writes.md`). Test: `write_of_a_dead_forwarder_is_not_applied_after_an_immediate_reconnect`. |
| 173403, and 182422 of the second run | **A restore was refused as in use, and took effect 6 s later.** Its backup snapshot kept the data. | The router abandoned an attempt when the owner's log closed. The restarted server at the same address executed it anyway, after the next attempt. | A peer request names the incarnation that may execute it. |
| 18516 and 11 others | A restore was refused as in use for 300 s. | A forwarder lost power while its link was idle, so the owner kept the session. Only TCP keepalive, after 5 to 10 minutes, would have ended it. One seed was traced; the others have the same retry loop. | The owner closes a link that is silent for 60 s. Test: `session_of_a_forwarder_ends_after_its_power_loss`. |
| 2107 and 5 others | The verification timed out. | The simulator's error. With one block per segment and tiny pages, `check` needed 90 to 210 s, and the caller cancelled and repeated it every 64 s. | The call lasts as long as its step, whose limit is unchanged. All six then passed, unshifted. |
| 18280 and 30 others | The CPU limit. | The checker's cost, see below. | A flush in about every 500 requests. |

### The checker's cost

Seed 12713 had been attributed to the recursion through snapshots. That recursion is exponential in a
chain of restores with unknown outcomes, and is now memoized, with a test. But a profile showed another
cause: the seed never flushes, so every write stays a candidate, and `explain` compared all pairs of them.
Searching from the newest write cut the seed, at four times its length, from 39 s to 18 s with the same
trace hash. The verdicts are the same by construction.

Each read still visits every unsaved write of its block, so the total is quadratic, and 31 seeds reached
the limit; the 9 whose settings were read never flush. A seed that disables flushes now sends a rare one.
That was a change of the workload, and was reverted once the checker was fixed (`checker.md`). 14 of the 31 were run again unchanged with ten times
the CPU limit: 13 passed, in 92 to 644 s, and one was still running when its machine was released.

## The second run of the same seeds

It had the first version of the wait for links, the timeout of silent links and the simulator's fixes.
6 seeds failed: 14608 and 135483 (a gap in that wait, see `abandoned-writes.md`), 173403 and 182422 (the
late restore, which was fixed after this run had started), and 64111 and 155882 (below).

The two directed tests were seen to fail with their fixes switched off.

## The third run

With all fixes (commit 5561573), 121,200 seeds ran before the machines were released, and one failed.

## Seeds with varied settings and reconnecting clients

- **1001598, 1004695, 1009534: a snapshot or fork was refused after about 630 ms.** The check assumed the
  cluster's lease of 1.5 s, under which a request younger than 750 ms is safe, but a restarted server had a
  shorter one. The check now uses the actual leases. The opposite case was a bug: a recipient with a longer
  lease than the failed owner's accepted a retry that the failover had overtaken, so the snapshot could
  lack an acknowledged write. The manifest now records its owners' shortest lease.
- **1001150, 1002982, 1007936: a reused snapshot name was refused after DISC.** An administrator had deleted
  the volume. The check now allows that one message, once the volume's deletion has begun.
- Seeds with a small snapshot limit accepted any `limit_exceeded`. Now a stored manifest must have been at
  the limit during the call.
- **2020395: a retried snapshot was refused for a failover that preceded its request.** The request followed
  a takeover closely and waited over 3 s for a checkpoint. The server remembered the request's start, but not
  that the first attempt had accepted the same loss, and the loss's recorded age was within the margin for
  clock drift. A request's attempts on one server now share the accepted loss. The check is unchanged.

## Seeds with damage

| Seed | Cause | Fix |
|---|---|---|
| 1011488 | An owner and its gateway died, and a forced attach discarded their unflushed writes during a live fork. The fork's retry was accepted, because a server judged its age by its own lease. | The shortest lease of the volume's owners applies. |
| 1011782 | A delayed request of a killed gateway started an attachment after the verification had looked for one. The server rightly refused the rollback's write. | The rollback ends such an attachment after all servers have restarted. A refused write still fails the seed. |
| 2001034 | The verification timed out. A collector deleted 5,018 segments while `check` listed them. After each empty page the listing went back by one key, so it needed a request for each key that it had listed. | The step doubles with each consecutive empty page. |

## Open

- **Seed 64111 does not finish its verification in 300 s.** It has the settings of seed 2107, and `check` reads a
  volume's snapshots one after another, so it is probably slow rather than stuck. That was not confirmed.
- **A refusal of a restore is still not final** if an earlier attempt is delayed on its way to the *same*
  incarnation. No seed has shown it. The workload allows it only when it has itself repeated the call.
- **Backlog disconnects are not rare in the simulator:** 913 in about 10,000 fault-free seeds, whose
  clients overwrite each other's blocks through tiny buffers.

## A rebuilt log was never closed (seed 2003302)

Closing a log with a rebuilt state waits 63 s for the longest possible lease. The log had no member entry, so
only requests held its watch. They time out after 60 s, and each new watch restarted the wait. A watch that
finds a damaged or rebuilt state is now retained for up to 120 s.

## A forced restore that raced with a takeover
Seed 2017267 (at bf81dca): a closed log's state was lost. One server had read it before, and acquired the volume. Another had not, so
its forced restore took the path for volumes that nobody can acquire, found a live owner, and returned the old error. It now starts
again if the epoch has changed.

## Two of 12,600 seeds at d50d09e
- **638, an error of the workload.** A fault's drain request reached the server's next process, so the three servers had no replica
  set, and a round waited for one. The round now restarts a drained server first. That change has had no second reading.
- **4399.** A snapshot was refused about a second after a takeover, where the simulator expects success. The refusal is safe.
  A later owner with a lease of 900 ms lowered the manifest's shortest lease, which the guard also applied to the
  earlier loss. A loss now keeps the shortest lease of the owners before it.

## A server forwarded a connection to itself (seeds 829 and 2509 at cc54fb7)

With five clients, a server refused a sixth for 290 s at its limit of six. The first guess, a leaked slot, was wrong: a log of each
reservation in seed 829 showed all six free after the server was fenced. The manifest still named its earlier incarnation, so it
dialled its own address, and accepted the link once it had acquired the volume again. It now routes such a connection again.

## Two errors of the simulator in 20,000 seeds

Nine of the seeds 900000..920000 failed at `3c532160`. None lost a write or had a wrong read.

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 906401, 908335, 911799, 914378, 916464, 919032 | A lost member entry was never rewritten. | The round deleted the entry beneath an earlier round's corrupt version. GET then returned for ever a key that LIST omitted, and the server rightly waited. | The round deletes both versions. |
| 903254, 905648, 917052 | `gc` reported a false status 412. | With a `rejection_timeout` of 0, that injected response ends a collection. The check took each message with the word "object" for damage. | It permits that one message, only with that timeout. |

## An outage that began with a full replica disk

Seed 705 failed at `55d3a9f`: a commit stalled in a store outage. In the previous round, an owner had crashed while a member was cut off. That member's
stream stayed half-open, and its records filled the simulated disk of 1 MiB. So its own next volume could commit only through the store, which is the documented behaviour of a full disk.
The round now repeats its first write until no disk is full during it. Its assertion is unchanged, and the seed commits in its outage.

## Open: two of the seeds 920000..940000 at `55d3a9f`

Seed 934191 reports a snapshot without an acknowledged, unflushed write. The trace has that write at 19.17 s, its owner's power loss at 19.29 s, and the request at 23.43 s, so the loss
precedes the request. The owner's host was still starting, which is probably why the model did not see its failure. The check is unchanged. Seed 924755 exceeds its latency limit, [because of a circular wait](two-failing-seeds.md).
