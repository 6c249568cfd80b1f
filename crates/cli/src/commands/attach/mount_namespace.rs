//! Distinguishes the sandboxes of one host that share a state directory.

use procfs::process::{Process, all_processes};

/// Returns the id and start time of the oldest process in this mount namespace. The namespace's own
/// number would not do: the kernel gives that of an ended namespace to the next one.
pub fn identify_mount_namespace() -> Option<(i32, u64)> {
    // A mount belongs to one namespace. Unlike `ns/mnt`, the list is readable without a capability.
    let list_mount_ids = |process: procfs::ProcResult<Process>| {
        let mounts = process.and_then(|it| it.mountinfo()).into_iter().flatten();
        mounts.map(|mount| mount.mnt_id)
    };
    let mount_id = list_mount_ids(Process::myself()).next()?;
    let statuses = all_processes().ok()?.filter_map(|process| process.ok()?.stat().ok());
    let mut processes: Vec<_> = statuses.map(|it| (it.pid, it.starttime)).collect();
    processes.sort_by_key(|&(id, start_time)| (start_time, id));
    processes.into_iter().find(|&(id, _)| list_mount_ids(Process::new(id)).any(|it| it == mount_id))
}
