# A resumed server took its replacement for an ended process

**Found by** an independent reading of the loss guard, by a model, and then shown in virtual time.

**How it showed.** A paused server was replaced under its name and address, and resumed. It then received a snapshot request, during which the
replacement died. The snapshot succeeded without an acknowledged write.

**Cause.** Any other incarnation with the recipient's name and address counted as having ended before the recipient's start.

**Fix.** Only the incarnations that were members when the process started count, and the process's own earlier ones.

**Test.** `resumed_server_does_not_take_its_replacement_for_an_earlier_incarnation`. No seed runs two processes at one address, so this has no mutation.

**Cost.** If an earlier incarnation owns a volume but is no longer a member, the first snapshot request is refused as in any failover.
