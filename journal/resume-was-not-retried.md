# A resume in an outage exited with 1

**Found by** an independent test of the clients, by a model.

**Symptom.** A resume that found the cluster unavailable exited with 1, after which the attach unit gives up and the retained writes stay unsaved.

**Cause.** Only the errors of a new attachment were classified.

**Fix.** It exits with 75 too. So the unit may resume a device whose requests have failed with EIO meanwhile; that filesystem still needs a remount.

**Test.** `resume_exits_with_the_retry_code_while_the_cluster_is_unavailable`.
