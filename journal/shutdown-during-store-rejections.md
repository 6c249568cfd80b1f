# SIGTERM during rejections by the store ended as a crash

**Found by** an independent test of the core, by a model.

**Symptom.** With 10 s of status 403, even for LIST alone, the server released nothing, and lost 15 to 36 acknowledged writes.

**Cause.** A failed listing of the members ended an attempt to move and release the volumes, and there were only two attempts.

**Fix.** The shutdown uses the previous list, and [repeats each release](shutdown-ended-as-crash.md) until it succeeds.

**Test.** `shutdown_outlasts_rejections_by_the_store`.

**Cost.** The server does not exit while the rejections last.
