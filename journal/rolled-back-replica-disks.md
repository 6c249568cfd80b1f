# The rollback of the last replica disk cannot be detected

**Found by** a checker's self-test, and reproduced by an independent test, by a model. It is open.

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
| Refuse until an operator confirms a sole copy | It refuses the first history too, and the operator has no more evidence. With all three disks rolled back, the second history equals a plain power loss, so every restart would need that. |
| Record each commit in the store | That is the class `store`. |
| A counter in the cache directory or on a fourth server | It is a fourth replica, and the same two histories exist with it. |
| A hardware counter | Servers are not required to have one, and it is lost with its machine. |

A gateway is a witness, and refuses to continue. A `NAME+TOKEN` client is refused after any crash.
`rollback_of_the_last_replica_disk_is_reported` is expected to fail.

An independent review, by a model, upheld this argument for these two histories. It noted that a rollback to before the owner's
last write to the store could be detected, if each renewal recorded the members' positions. That only narrows the case, and was not built.
