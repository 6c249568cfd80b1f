//! Distinguishes the sockets that different sandboxes of one host have at the same path.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::{MountInfo, Process};

use crate::namespace::is_in_host_pid_namespace;
use crate::socket_file::resolve_socket_path;

/// Returns an empty string if the host sees the same file at `socket_path`. The device numbers in any
/// other result can change at a reboot, but are not reused while a client's sandbox has them mounted.
pub fn identify_private_mount(socket_path: &Path) -> String {
    let path = resolve_socket_path(socket_path);
    let locate_file = |process: procfs::ProcResult<Process>| {
        let mounts = process.ok()?.mountinfo().ok()?;
        let (mount, suffix) = find_visible_mount(&mounts.0, &path)?;
        Some(format!(" {} {}", mount.majmin, Path::new(&mount.root).join(suffix).display()))
    };
    match locate_file(Process::myself()) {
        Some(location) => Some(location)
            .filter(|it| {
                !is_in_host_pid_namespace() || locate_file(Process::new(1)).as_ref() != Some(it)
            })
            .unwrap_or_default(),
        // After `chroot`, the list lacks the mount of the root.
        None => {
            fs::metadata("/").map(|it| format!(" {} {}", it.dev(), it.ino())).unwrap_or_default()
        }
    }
}

/// Returns the mount that a lookup of `path` ends in, and the rest of `path` below its mount point.
/// `mounts` also lists those that another mount covers.
fn find_visible_mount<'a>(
    mounts: &'a [MountInfo],
    path: &'a Path,
) -> Option<(&'a MountInfo, &'a Path)> {
    let candidates = mounts.iter().filter_map(|mount| {
        let mount_point = mount.mount_point.to_string_lossy().replace(r"\040", " ");
        Some((mount, path.strip_prefix(mount_point).ok()?))
    });
    let get_parent_id = |mount: &MountInfo| {
        candidates
            .clone()
            .map(|(it, _)| it.mnt_id)
            .find(|&id| id == mount.pid && id != mount.mnt_id)
    };
    // A lookup leaves each mount at the first mount point that it reaches, but ignores mounts over the root.
    let find_child = |parent_id| {
        let children = candidates.clone().filter(|(it, _)| {
            get_parent_id(it) == parent_id
                && (parent_id.is_none() || it.mount_point != Path::new("/"))
        });
        children.min_by_key(|(it, _)| it.mount_point.as_os_str().len())
    };
    std::iter::successors(find_child(None), |(it, _)| find_child(Some(it.mnt_id))).last()
}
