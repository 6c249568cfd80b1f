# Two simulated rounds destroyed all replicas of one set

**Found by** the simulator, whose seed 707 ended with a log that waited for all three members.

**Cause.** It was an error of the workload. One round wiped both peers while the owner's store requests hung. The owner did not replace
that set for 20 s, probably because a PUT of its last entry still hung. The next round assumed a repair within 3 s, wiped the owner, and counted
a peer's disk as intact. No replica of that set was left, so the servers were right to wait for an operator.

**Fix.** A round starts only once no open log names a replica from before its server's last crash. An owner that never replaces one
still fails the round's timeout.

**Test.** None: the seed reaches this only with the source that it was found in. The counter `late_set_repair_awaited` shows the wait.
