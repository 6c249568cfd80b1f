# A PUT with another socket mishandled the writes of a failed attachment

**Found by** an independent test, by a model. After the expiry, such a `PUT` attached the volume without the retained writes. Before it, the `PUT` was refused, and a forced `DELETE` then returned 204 but kept the writes,
which the next `PUT` applied.

**Cause.** A saved state belongs to its socket or device, and an attach without `force` ignores those of others. The `PUT` replaced the attachment's request even if it then failed, and the `DELETE` freed only that request's socket.

**Fix.** Both calls read the saved states that the agent has for the name. The `PUT` is refused if it would resume none of them, unless it has `force`, which saves their writes first. The forced `DELETE` frees all of them.
Restoring the earlier request after a failed `PUT` would not have covered a crash during it.

**Cost.** Such a `PUT` needs `force` also if the volume has changed, so that the writes can no longer be saved. After a forced `PUT`, the other socket's state, whose attachment has ended, stays until `host free` or a forced `DELETE` of a failed attachment.

**Tests.** `put_with_another_socket_does_not_skip_the_retained_writes` and `forced_delete_discards_the_retained_writes_after_a_refused_put`.

**The socket of an earlier failure.** Another independent test, by a model, let the attachment fail on one socket and, after a forced `PUT`, on a second. A `PUT` without `force` for the first matched its old state, and skipped the second's writes.
Beside another state, only the endpoint of the last `PUT` now counts as a resume (`put_with_the_socket_of_an_earlier_failure_does_not_skip_the_retained_writes`). A forced `PUT` for the first socket that is refused
still makes it the last one; that was not tried.
