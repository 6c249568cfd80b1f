# The start of an agent repeated a forced attach

**Found by** an independent test, by a model.

**How it showed.** An agent was stopped during a `PUT` with `force`. The caller attached the volume on another host. When the first agent started again, it took the volume from that host,
whose client lost its disk.

**Cause.** A restart ran each unanswered `PUT` again from its saved body. In the same way, `fork_of` would create a deleted volume again, and `incoming` would wait on whichever attachment was current.

## Options

| Option | Result |
|---|---|
| Drop only `force` | Leaves the other two, and takes a free volume that the caller has given up. |
| Forget the `PUT` | If the cluster has committed it, no other host can attach for 10 minutes, although `DELETE` returns 204. |
| Attach without `force`, and detach at once | Closes the plain connections of a free volume, and ends the first attachment uncleanly, which changes the export name. |
| Open a link of the saved identifier, and detach | Chosen. It can only affect the attachment that this `PUT` has created. |

**Fix.** A restart resumes an attach that had saved its gateway's state, and detaches one that had only saved its identifier. The owner may still be committing the dead process's request,
so the restart tries for 3 s. After that it keeps the identifier, with which the host's next attach replaces a later commit. The caller repeats its `PUT`, as the manual asks.
A snapshot's `PUT` is still repeated: it excludes nobody, and releases the hold of the interrupted one.

A second independent test found that a `PUT` in an outage of over 30 s still left an attachment, which the owner committed afterwards. So a `DELETE` makes the same attempt for each saved
identifier of its volume, and is `unavailable` while the cluster is (`delete_ends_the_attachment_of_a_put_that_has_timed_out`).

A `PUT` now fails if the agent cannot save that it was ready, since a restart would take that attachment for unused.

**Cost.** The repeated `PUT` waits up to 3 s if the first had not been committed. In exchange, the export name survives an interrupted `PUT`.

**Tests.** `restart_does_not_repeat_a_forced_put`, `restart_does_not_repeat_a_fork`, `restart_completes_the_delete_of_an_unfinished_put`, `kill_during_a_put_keeps_the_export_name` and
`restart_removes_the_state_directory_of_a_put_that_had_found_no_server`.
