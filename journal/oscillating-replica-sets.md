# Idle servers changed their replica sets for ever

**Found by** `cost_per_server_does_not_grow_with_the_cluster`, after unrelated changes had shifted its timing: 15.15 requests a second against 15.

**How it showed.** In a trace of the store requests of 100 idle servers in three failure domains, 11 replaced their sets every 2 s, all but one in step.

**Cause.** The delay between two searches for better peers has a jitter, but the delay after a change had none. Owners that had once
moved to the same free server searched again at the same moment, and so collided again.

**Fix.** The delay after a change has the jitter too. In that run, one set changes in the measured 20 s, and the busiest server sends 11.9 requests a second.

**Cost.** An owner's next change for load comes about 0.75 s later.
