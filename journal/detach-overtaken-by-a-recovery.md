# A forced detach reported damage that had been repaired

**Found by** the simulator, with seed 7000439 at `b6486e6`.

**How it showed.** The detach returned `data_loss` for a volume that another server had just acquired.

**Cause.** After a failed acquisition, the detach edits the manifest directly. If the volume had a new owner by then, it returned the first error.

**Fix.** It starts again if the epoch has changed.

**Test.** `detach_succeeds_if_a_recovery_overtakes_it`.

**Cost.** None.
