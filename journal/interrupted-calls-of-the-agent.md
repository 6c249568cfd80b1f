# A restart of the agent guessed how an attachment had ended

**Found by** independent tests of [the agent](host-agent.md), by a model.

| Fault | Wrong result |
|---|---|
| The agent stops during a `DELETE`, the owner loses the unflushed writes, and the attachment is ended by force. | After the restart, the `DELETE` returned 204, which promises durable writes. |
| A `failed` attachment has had a `DELETE`, and the agent reloads. | It disappeared, and the next `DELETE` returned 204. |
| A handover takes place while the source's agent restarts or reloads. | The attachment became `failed`, with a warning about lost writes. |
| The agent is killed between a detach and its cleanup. | `host list` showed a dead gateway for ever. |

**Cause.** A resume reported every end alike. The agent took an ended attachment for detached if a `DELETE` had arrived, and for failed otherwise.

**Fix.** The gateway's end, which is a detach, a handover or unclean, passes unchanged to the agent. Only the first two are a success, which also frees the status and the record.
The agent saves a clean end in its registration before it removes the attachment's state, since a restart in between finds no state to ask.
"No retained write" was rejected as the proof: a missing state has none either.

A registration must therefore be writable in a full `--state-dir`, where the agent overwrites it in place. Before, the `PUT` that should resume a failed attachment returned 500 there.

**Cost.** An agent of the previous release that is replaced between the removal of the state and that of the registration leaves a `failed` attachment, although nothing was lost.

**Tests.** `delete_fails_after_a_restart_if_its_writes_were_lost`, `restart_completes_a_delete_whose_answer_was_lost`, `restart_forgets_an_attachment_that_was_handed_over`
and `full_state_directory_does_not_prevent_a_detach_after_a_restart`.

## A `DELETE` beside a `PUT`

By reading, a `PUT` could replace a failed attachment before a waiting `DELETE` had woken. That call would find its attachment gone from the table, take it for one that had never been
ready, and return 204. It now asks the attachment itself. A test with a `DELETE` before and after a waiting `PUT` did not show this in 7 runs, since both woke before the `PUT`.

## A reload directly after another

It reported 4 of the agent's 7 attachments, or was refused. The agent had confirmed the first reload before its threads had bound their control sockets, by which `reload` identifies their process.
It now waits for those, but not for the resumes, which a stalled device could delay. The test is `reload_completes_only_after_a_delayed_attachment_has_opened_its_state`.
