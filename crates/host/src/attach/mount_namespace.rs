//! Distinguishes the sandboxes of one host that share a state directory.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use procfs::process::{Process, all_processes};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::state::MountNamespace;

/// Limits the size of the state record, and the number of mount tables to read.
const MAX_PROCESS_COUNT: usize = 64;

/// It stays open, so that a descriptor or bind mount that retains the namespace shares its inode.
static NAMESPACE_FILE: LazyLock<Option<File>> =
    LazyLock::new(|| File::open("/proc/self/ns/mnt").ok());

pub fn identify_mount_namespace() -> Option<MountNamespace> {
    let metadata = NAMESPACE_FILE.as_ref()?.metadata().ok()?;
    let (inode, inode_time) = (metadata.ino(), metadata.modified().ok());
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
    let processes = members.take(MAX_PROCESS_COUNT).collect();
    Some(MountNamespace {
        inode,
        inode_time,
        root_mount_id: read_unique_root_mount_id(),
        processes,
    })
}

fn read_unique_root_mount_id() -> Option<u64> {
    let mask = libc::STATX_MNT_ID_UNIQUE;
    let status = statx(CWD, "/", AtFlags::empty(), StatxFlags::from_bits_retain(mask)).ok()?;
    (status.stx_mask & mask != 0).then_some(status.stx_mnt_id)
}
