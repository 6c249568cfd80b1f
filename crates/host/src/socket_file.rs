//! The file of a gateway's socket.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};

/// Returns the canonical form of `path`, which need not exist.
pub fn resolve_socket_path(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_default();
    let parent = path.parent().and_then(|parent| fs::canonicalize(parent).ok());
    parent.zip(path.file_name()).map_or(path.clone(), |(parent, name)| parent.join(name))
}

/// Removes `path` if it is a socket that refuses connections.
pub fn remove_stale_socket(path: &Path) -> io::Result<()> {
    if fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket()) {
        // The backlog of a paused gateway may be full.
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        if connect(socket, &SocketAddrUnix::new(path)?) == Err(Errno::CONNREFUSED) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
