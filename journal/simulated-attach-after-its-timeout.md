# A simulated attach continued after its timeout

**Found by** the simulator, with seed 1812 at commit d31b6ba.

**Symptom.** A gateway of the original cluster could not resume, because a forced attach of the second
cluster's client had ended its attachment.

**Cause.** The error was in the workload. It limits the use of each copied volume to 8 s, and then redirects
the second cluster's addresses to the original's servers. But `Process::run_task` continues when its caller
is dropped, so two forced attaches outlived the timeout. Neither had a result of its first call yet. They
retried their only configured address, reached the original, and attached there.

A gateway names its cluster by the log of the last server that has returned a result. Before that it has only
the configured address, and its calls equal those of a user who attaches to the original on purpose. The
manual requires that a clone has its own addresses and credentials.

**Fix.** The timeout cancels the attach. Attached gateways are redirected as before, and no check has changed.

**Test.** Seed 1812 at that commit fails without the change and passes with it. There is no directed test.

**Cost.** None in the product. The simulator no longer redirects an attach that times out between its first
result and its completion.
