//! Distinguishes the sandboxes of one host that share a state directory.

use std::os::unix::fs::MetadataExt;

use procfs::process::{Process, all_processes};

use crate::state::MountNamespace;

/// Limits the size of the state record, and the number of mount tables to read.
const MAX_PROCESS_COUNT: usize = 64;

pub fn identify_mount_namespace() -> Option<MountNamespace> {
    let inode = std::fs::metadata("/proc/self/ns/mnt").ok()?.ino();
    // A mount belongs to one namespace. Unlike another process's `ns/mnt`, the list is readable
    // without a capability.
    let list_mount_ids = |process: procfs::ProcResult<Process>| {
        let mounts = process.and_then(|it| it.mountinfo()).into_iter().flatten();
        mounts.map(|mount| mount.mnt_id)
    };
    let mount_id = list_mount_ids(Process::myself()).next()?;
    let statuses = all_processes().ok()?.filter_map(|process| process.ok()?.stat().ok());
    let mut processes: Vec<_> = statuses.map(|it| (it.pid, it.starttime)).collect();
    processes.sort_by_key(|&(id, start_time)| (start_time, id));
    let is_member = |id| list_mount_ids(Process::new(id)).any(|it| it == mount_id);
    let members = processes.into_iter().filter(|&(id, _)| is_member(id));
    Some(MountNamespace { inode, processes: members.take(MAX_PROCESS_COUNT).collect() })
}
