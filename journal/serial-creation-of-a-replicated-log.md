# A takeover created the successor's replicated log too late

**Found by** `replicated_volumes_leave_a_silent_owner`, after unrelated changes had shifted its timing: 2.51 s against 2.5.

**Cause.** The creation of the new owner's replicated log was meant to overlap the reads of the closed log. But the check for lost
replicas reads that log first, so the creation took a round trip of its own.

**Fix.** The log is requested before that check.

| 40 seeds each of 3 and 8 servers | Shortest stall | Longest |
|---|---|---|
| Before | 1.88 s | 2.54 s |
| After | 1.83 s | 2.49 s |

In the failing seed the owner paused just after a renewal outside its rhythm, which the monitors read 0.3 s later.

**Cost.** None.
