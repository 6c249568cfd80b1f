# The first stop request aborted a detach

**Found by** an independent test, by a model.

**How it showed.** The last step of a live migration sends SIGTERM or a `DELETE` to the source. If the source had already noticed the handover, it answered "interrupted before the detach
completed: unflushed writes may be lost", in 3 of 22 migrations of a kernel device. After `nbd-client -d`, one `DELETE` abandoned a detach that still had an unflushed write.

**Cause.** Each wait consumed one stop request, and a detach ended at the next one. A detach that a handover, a failure or a disconnect had started had not consumed the first.

**Fix.** The supervisor has two conditions that stay true once they hold: one request has arrived, or two have. A detach ends only at the second, which for the agent is a forced `DELETE`.
A flag in the state `Detaching` would have worked too, but every later path into that state would have to set it correctly. The conditions also remove the signal that a gateway sent to itself.

**Cost.** A detach that no signal has started needs two signals to be abandoned, as the manual says.

**Tests.** `first_delete_awaits_a_detach_that_a_disconnect_has_started` and `first_signal_awaits_a_detach_that_a_disconnect_has_started`.
