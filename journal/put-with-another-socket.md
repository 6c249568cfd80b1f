# A PUT with another socket mishandled the writes of a failed attachment

**Found by** an independent test, by a model. After the expiry, such a `PUT` attached the volume without the retained writes. Before it, the `PUT` was refused, and a forced `DELETE` then returned 204 but kept the writes,
which the next `PUT` applied.

**Cause.** A saved state belongs to its socket or device, and an attach without `force` ignores those of others. The `PUT` replaced the attachment's request even if it then failed, and the `DELETE` freed only that request's socket.

**Fix.** Both calls read the saved states that the agent has for the name. The `PUT` is refused if it would resume none of them, unless it has `force`, which saves their writes first. The forced `DELETE` frees all of them.
Restoring the earlier request after a failed `PUT` would not have covered a crash during it.

**Cost.** Such a `PUT` needs `force` also if the volume has changed, so that the writes can no longer be saved. After a forced `PUT`, the other socket's state, whose attachment has ended, stays until `host free` or a forced `DELETE` of a failed attachment.

**Tests.** `put_with_another_socket_does_not_skip_the_retained_writes` and `forced_delete_discards_the_retained_writes_after_a_refused_put`.

**The socket of an earlier failure.** Another independent test, by a model, let the attachment fail on one socket and, after a forced `PUT`, on a second. A `PUT` without `force` for the first matched its old state, and skipped the second's writes.
The first fix let only the endpoint of the last `PUT` count as a resume (`put_with_the_socket_of_an_earlier_failure_does_not_skip_the_retained_writes`).

## A failed PUT counted as the last one

**Found by** a third independent test, by a model. A forced `PUT` for the first socket failed in a partition. The next one had no `force`, and attached the volume without the second socket's writes.

**Cause.** Each `PUT` replaces the saved request before it starts. Only the report shows which endpoint has had clients, and so which state can have acknowledged writes.

| Option | Verdict |
|---|---|
| Remove the earlier state after a forced attach | Not built. A kill can precede the removal, and that state may have a connected device. |
| Save the name of the state's directory in the registration | Not built. The registrations of the previous release would need a second rule. |
| **Compare with the endpoint of the report** | Chosen. Every release saves it. |

Reading found the same mistake in two more places. A restart during the forced `PUT` resumed the first socket's state, and would have taken a clean end of that state for the attachment's. The registration now keeps its failure
until such a `PUT` has succeeded. And a state that the agent had resumed from an `attach` command, or from the previous release, did not name the agent until its addresses changed, so the check missed it. A resume now saves that name.

**Cost.** A restart leaves such an interrupted `PUT` to its repetition, and does not detach it. The resume of another program's state writes one file. The earlier state still stays, which `forced_put_with_another_socket_removes_the_earlier_state` shows.

**Tests.** `refused_forced_put_does_not_let_its_socket_skip_the_retained_writes`, `restart_during_a_forced_put_does_not_resume_the_state_of_an_earlier_failure`,
`restart_resumes_the_socket_of_a_forced_put_that_has_succeeded` and `put_with_another_socket_does_not_skip_the_writes_of_an_adopted_state`.

**A state of the previous release.** A test of that fix, by a model, let the resume after an upgrade fail, so the state never got the agent's name, and its writes were skipped again. The check now also counts a state
without a known agent if it has the reported endpoint (`put_with_another_socket_does_not_skip_the_writes_of_a_state_of_format_4`). Saving the name before the resume would also replace the state's cluster addresses.
