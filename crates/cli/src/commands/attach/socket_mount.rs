//! Distinguishes the sockets that different sandboxes of one host have at the same path.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::Process;

use crate::host::{is_in_host_pid_namespace, resolve_socket_path};

/// Returns an empty string if the host sees the same file at `socket_path`. The device numbers in any
/// other result can change at a reboot, but are not reused while a client's sandbox has them mounted.
pub fn identify_private_mount(socket_path: &Path) -> String {
    let path = resolve_socket_path(socket_path);
    let locate_file = |process: procfs::ProcResult<Process>| {
        let mounts = process.ok()?.mountinfo().ok()?;
        let candidates = mounts.iter().filter_map(|mount| {
            let mount_point = mount.mount_point.to_string_lossy().replace(r"\040", " ");
            Some((mount, path.strip_prefix(mount_point).ok()?))
        });
        // Of several mounts at one point, the last is visible.
        let (mount, suffix) = candidates.max_by_key(|(it, _)| it.mount_point.as_os_str().len())?;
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
