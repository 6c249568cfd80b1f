# A clone of a virtual machine could prove the exit of a running server

**Found by** a review of the fault model's assumptions, by a model.

**Problem.** An absent PID proved the exit of a peer set's member if the boot identifier, the PID namespace and the advertised host were equal. The clones of a booted
virtual machine share the first two. They share the third behind one NAT address, and a starting server did not compare it for an earlier process of its name. The manual had an assumption instead of a rule.

| Option | Result |
|---|---|
| Drop the proof by PID, and rely on the directory's lock | Not built. A cluster on one machine would need `declare-lost` whenever it restarts without its directories. |
| Require the same address and port | Not built. A clone that replaces a paused machine has both. |
| One file for each process in `/dev/shm` | Not built. Nothing could delete them, so a crash loop would fill that filesystem. |
| A table of 65,536 slots in `/dev/shm`, indexed by the process's random identifier | Chosen. It needs no lock and no cleanup, and has at most 512 KiB. A lost or overwritten slot only removes a proof. |

Only state that a process creates after the clone can tell the machines apart, and it must outlive that process. The test is `absent_pid_proves_no_exit_of_a_process_in_another_clone_of_this_boot`.

**What remains.** A clone that is taken while the server runs has that server's slot and directory. No rule can tell it from the original machine, so the assumption about copied
directories stays.

A process of an earlier release has no slot, so its absent PID stays a proof. A tag in the identifier tells the releases apart, since those parse exactly three fields.
