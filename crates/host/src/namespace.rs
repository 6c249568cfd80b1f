//! Whether this process sees all processes of its host.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// `PROC_PID_INIT_INO` of Linux.
const INITIAL_PID_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;

/// After `nsenter --mount`, `/proc` lacks this process. A kernel without PID namespaces has no `ns/pid`.
pub fn is_in_host_pid_namespace() -> bool {
    let namespace = fs::metadata("/proc/self/ns/pid").ok();
    Path::new("/proc/self").exists()
        && namespace.is_none_or(|namespace| namespace.ino() == INITIAL_PID_NAMESPACE_INODE)
}
