# A snapshot's device was not resumed in its own sandbox

**Found by** an independent test of the fix for [swapped snapshot devices](swapped-snapshot-devices.md), by a model.

**How it showed.** A launcher started a supervisor in a new mount namespace, and exited. After a kill of the gateway, the same command asked for `--device`.

**Cause.** The state identified the namespace by its oldest process alone, which was the launcher.

**Fix.** The state lists the namespace's 64 oldest processes, and one that remains suffices. The namespace's inode must match too, since a process can move to another namespace.

**Test.** `snapshot_device_is_resumed_after_the_oldest_process_of_its_sandbox_has_exited` fails without the fix.

**Cost.** The attach of a snapshot reads the mount tables of more processes.

**A namespace without processes.** A bind mount or a descriptor can retain a namespace after all listed processes have exited. Either one also retains the namespace's inode, whose
creation time a later namespace with the same number cannot have. The gateway keeps that inode open, and saves its time. `snapshot_device_is_resumed_after_all_processes_of_its_sandbox_have_exited` fails without that.

**A namespace with only later processes.** The kernel frees its inode with the gateway. The state therefore also has the identifier of the namespace's root mount, which Linux 6.8 and later never reuse.
The namespace's own unique identifier would need Linux 6.11. `snapshot_device_is_resumed_in_a_sandbox_with_only_later_processes_on_linux_6_12` shows the fix.

**Limits.** On earlier kernels, such a resume still needs `--device`, and `snapshot_device_is_resumed_in_a_sandbox_with_only_later_processes` is expected to fail.
Accepting any process that started while the gateway ran was rejected: it can have entered a new namespace with the same inode since.
