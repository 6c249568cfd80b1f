# `attach` failed if its parent ignored SIGCHLD

**Found by** an independent test of the clients, by a model.

**Symptom.** The operations on a device failed with "No child processes".

**Cause.** They run in child processes. `SIG_IGN` survives `exec`, and makes the kernel discard their exit status.

**Fix.** Every command restores the default action at its start.

**Test.** `device_is_served_if_the_parent_ignores_sigchld`.
