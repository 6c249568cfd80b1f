# Concurrent drains of the last two servers both succeeded

**Found by** an independent test, by a model.

**Symptom.** Both drains succeeded in 7 of 19 runs, although the last server must be refused.

**Cause.** Each server checked that the other took volumes before it stopped doing so itself.

**Fix.** A server reports itself as draining during that check.

**Test.** `concurrent_drains_leave_one_server`.

**Cost.** Both drains may be refused; one can then be repeated.
