# Bugs that the simulator found

Seeds are as of the commit at which they failed; any change to the simulated code shifts a seed's
run. The fixed ones are in `crates/sim/tests/regression-seeds.txt`. None of these bugs broke a [promise](../docs/promises.md).

| seeds | symptom | cause | fix |
|---|---|---|---|
| 67 and 17 others of the first 1,000 | Log entries remained after everything was deleted and collected. | A late duplicate of a PUT recreated an entry below the trim point. The owner deletes entries only when its trim point advances, and `gc` skipped open logs, so an idle server leaked it. | `collect_log` also deletes below the stored trim point of an open log. |
| 915 | A deletion took effect and returned `NotFound`. | The owner's reply was lost. The router then tried to acquire the volume, found it deleted, and reported that without looking for the request's identifier. | After `NotFound`, the edit is evaluated against the stored manifest. |
| 5800 | Without any fault, the final verification timed out, while two volumes were acquired, compacted and released more than 100 times each. | A release restarts a history rewrite, and the router repeats it without a timeout. The volume counted as idle until the rewrite's first upload, and the end of one compaction released the volume beneath another. | A compaction counts as a user of the volume from its start. |
| 28 | A planned move closed a connection with a backlog. | The write history that travels with a move had no ranges, so every recent write looked like a conflict. | The ranges travel too. |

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

## Open

Seed 12713 reaches the limit of 120 s of CPU. A profile puts the time in the history checker's
`evaluate_block`, which recurses through snapshots without memoization. The likely cause, not
confirmed, is a chain of restores and forks. It joins the regression seeds once that is fixed.
