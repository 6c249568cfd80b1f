# SIGTERM in a container skipped devices that had no node there

## How it showed
An independent test of the clients, by a model, gave a gateway a copy of `/dev`, as a privileged container has. The host then mounted a new loop
device or partition of the volume, and wrote without fsync. SIGTERM lost that file. With a loop device, the gateway exited with 0 and logged nothing.

## Cause
The write-back found devices in sysfs, which lists the whole host's, but opened them as `/dev/NAME`. It skipped a loop device that it could not open,
and flushed another device if a node was stale. The check of `host free` for loop devices had the same gap.

## Fix
- A device is opened by the number in sysfs. If `/dev/NAME` is not that device, a node on a detached tmpfs is used.
- If a device cannot be opened at all, as without `CAP_MKNOD` or under a device cgroup, the write-back calls `sync`, and `host free` needs `--force`.
- `attach` refuses to announce a `/dev/nbdN` that denotes another device in its own namespace.

`sync` alone was rejected, since it waits for every dead gateway of the host. A btrfs is never mounted through a temporary node, since it
records its devices' latest paths.

## Tests
In `attach::namespaces`: the three `sigterm_writes_back_devices_*`, `write_back_without_a_node_waits_for_no_other_volume`,
`attach_refuses_a_path_that_denotes_another_device` and `host_free_needs_force_for_a_loop_device_without_a_node`. Each fails without the fix.
They remove `CAP_MKNOD`; none uses a device cgroup.

## Cost
None with the host's `/dev`. A gateway that cannot open a writable loop device of the host syncs all filesystems at its end, and can wait for an unrelated one.
