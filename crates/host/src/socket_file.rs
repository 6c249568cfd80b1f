//! The file of a gateway's socket.

use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use tokio::net::{UnixListener, UnixSocket};

use crate::error::{IoContext, Result};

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

/// A listening socket, whose file is removed when it is dropped.
pub struct SocketFile {
    pub listener: UnixListener,
    pub path: PathBuf,
}

impl SocketFile {
    /// Replaces the socket of a killed process, but no other file.
    pub fn bind(path: &Path, inherited: Option<BorrowedFd<'_>>) -> Result<Self> {
        let describe = || format!("cannot listen on socket {}", path.display());
        let path = std::path::absolute(path).with_context(describe)?;
        if let Some(listener) = inherited {
            let listener =
                listener.try_clone_to_owned().and_then(|it| UnixListener::from_std(it.into()));
            return Ok(Self { listener: listener.with_context(describe)?, path });
        }
        remove_stale_socket(&path).with_context(describe)?;
        let listen = || {
            let socket = UnixSocket::new_stream()?;
            // The file gets this mode less the umask, so other users never have access by default.
            rustix::fs::fchmod(&socket, rustix::fs::Mode::RWXU | rustix::fs::Mode::RWXG)?;
            socket.bind(&path)?;
            socket.listen(libc::SOMAXCONN.cast_unsigned())
        };
        Ok(Self { listener: listen().with_context(describe)?, path })
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        // The path may belong to a successor, which accepts connections. The next gateway replaces a
        // socket that remains.
        let _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
        let _ = remove_stale_socket(&self.path);
    }
}
