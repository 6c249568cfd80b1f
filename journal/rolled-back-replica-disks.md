# The rollback of the last replica disk cannot be detected

**Found by** a checker's self-test, and reproduced by an independent test, by a model. It is [partly fixed](#a-sole-copy-needs-an-operator).

In both of these histories the store is down from before write A until after the crash, so it holds the same objects.

| | First history | Second history |
|---|---|---|
| 1 | A is saved on three disks. | The same. The third disk is copied. |
| 2 | | B is saved on three disks. |
| 3 | All servers crash, and two disks are wiped. | The same. The third disk returns to its copy. |
| Right answer to a read | A: saved writes survive the loss of two disks. | B, or an error. |

After step 3, every byte of the store, of the disks and of a plain client's requests is the same. NBD carries nothing about what a
client has seen. So the servers give one answer to both, and it is wrong for one.

| Option | Why it is no fix |
|---|---|
| Refuse after every stop of all members | With all three disks rolled back, the second history equals a plain power loss, after which the volumes must open without a command. |
| Record each commit in the store | That is the class `store`. |
| A counter in the cache directory or on a fourth server | It is a fourth replica, and the same two histories exist with it. |
| A hardware counter | Servers are not required to have one, and it is lost with its machine. |

A gateway is a witness, and refuses to continue. A `NAME+TOKEN` client is refused after any crash.

An independent review, by a model, upheld this argument for these two histories. It noted that a rollback to before the owner's
last write to the store could be detected, if each renewal recorded the members' positions. That only narrows the case, and was not built.

## A sole copy needs an operator

A later review, by a model, noted that a stall suits both histories, since the loss of two disks is not ordinary use.

**Cause.** Two absent members stalled a takeover, but two that returned empty let it use the third disk at once.

**Fix.** Unless a member has kept running, a takeover needs two undamaged copies, or else `declare-lost` for each member without one.
`models/restarted-replicas.pml` has the rule. The simulator and the fault test now run that command for the disks that they have damaged.
The simulator has no mutation for it, since no round wipes two disks and rolls back the third.

**Tests.** `sole_restarted_replica_is_used_only_after_both_wiped_members_are_declared_lost` and
`sole_restarted_copy_needs_an_operator_but_a_complete_one_does_not`.

**Cost.** If all three members stop and two lose their replicas, the volumes stall until two commands have run.

**Open.** The loss is still silent if two or three remaining disks are all rolled back, or if the operator accepts a sole one that is.
`rollback_of_all_replica_disks_is_reported` is expected to fail.
