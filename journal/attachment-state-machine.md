# An attachment as a state machine

## Problem
The `attach` command was 708 lines in the command line crate. The device and the socket each had their own sequence of start, reload and detach, whose state
was in local booleans such as `is_ready`, `is_resumed` and `is_reloaded`. Errors were classified by downcasts, and a `?` silently decided whether a failure
detached the volume or left it resumable. Signals, printing and `exec` were called from inside, so a process could hold only one attachment.

The downcasts caused a bug while this was being prepared. A new error type wrapped the gateway's refusal, the downcast no longer found that refusal, and
each refused attach would have left a state directory. It compiled, and no test failed.

## Decisions
Only the chosen options were built. No request passes through this code, so nothing was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Form of the states | One enum whose variants own the frontend, and one loop | A machine without I/O. Nearly every transition is one system call or one call to the cluster, so it would only add an event type for each. |
| Device and socket | A `Frontend` trait with the steps that differ | An enum, which would put both implementations into every step. |
| Effect of an error | `Failure::Detach` or `Failure::KeepAttachment`, with no conversion for `?` | A default. Detaching fails a mount that could be resumed, and keeping blocks the volume until the expiry. |
| Signals, output, `exec` and memory locking | A `Supervisor` trait, which the module `process` implements | A cancellation token. A stop needs a count, since the second request abandons the detach, and it must survive the `exec` of a reload. |

The future of an attachment was not `Send` at first. The cause was an `AsyncFn` parameter in the inspection of the sector size, and not the trait's
asynchronous methods, which were the first guess.

## What a process with several attachments still needs
`attachments_of_one_process_stop_and_fail_independently` runs three sockets in one process. A reload passes on the descriptors of only one attachment, so
such a process needs a supervisor that collects all of them before the `exec`. Memory locking and `panic = "abort"` apply to the whole process.
