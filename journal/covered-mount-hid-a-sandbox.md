# A covered mount gave two sandboxes one export name

**Found by** an independent test of the [fix for sandboxes](socket-names-across-sandboxes.md), by a model.

**How it showed.** Two sandboxes each mounted a private `/run` over the host's mount of `/run/user/0`, and had their sockets there. QEMU in the
first reconnected after the second had written the volume, and read that data in a block that it had saved.

**Cause.** The gateway took the longest matching mount point in `mountinfo`, which also lists covered mounts.

**Fix.** It follows the tree of mounts, as a path lookup does. A mount id from `statx` would serve only for its own namespace: an unprivileged
gateway cannot open the root of process 1.

**Test.** `covered_mount_does_not_give_two_sandboxes_one_export_name` fails without the fix.

**Cost.** None.

**A regression.** The first version also followed a mount over `/`, which a lookup never enters. A further independent test, by a model, showed the same
wrong data after `mount --rbind / /`. The test is `mount_over_the_root_does_not_give_two_sandboxes_one_export_name`.
