//! Standard error as a log destination that cannot stall I/O.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

/// Long enough for a reader that keeps up with a burst, and far below a lease.
const READER_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Set from a timeout until the next write, so that a stopped reader causes only one wait.
static IS_READER_STOPPED: AtomicBool = AtomicBool::new(false);

static TERMINAL: LazyLock<Option<File>> = LazyLock::new(|| reopen_terminal(io::stderr().as_fd()));

/// A terminal counts as writable with room for one byte, so it needs an open file that never blocks.
fn reopen_terminal(descriptor: BorrowedFd<'_>) -> Option<File> {
    let path =
        descriptor.is_terminal().then(|| format!("/proc/self/fd/{}", descriptor.as_raw_fd()))?;
    File::options().write(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open(path).ok()
}

/// Drops a line instead of waiting for a full pipe or a stopped terminal. `O_NONBLOCK` would also
/// affect the other processes that share the open file.
pub struct LogWriter(io::StderrLock<'static>);

impl LogWriter {
    pub fn lock() -> Self {
        Self(io::stderr().lock())
    }
}

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let was_stopped = IS_READER_STOPPED.load(Ordering::Relaxed);
        let timeout = if was_stopped { Timespec::default() } else { READER_TIMEOUT };
        let mut descriptors = [PollFd::new(&self.0, PollFlags::OUT)];
        let is_stopped = retry_on_intr(|| poll(&mut descriptors, Some(&timeout)))? == 0;
        IS_READER_STOPPED.store(is_stopped, Ordering::Relaxed);
        if is_stopped {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if let Some(mut terminal) = TERMINAL.as_ref() {
            return terminal.write(bytes);
        }
        // A writable pipe is only certain to accept this much.
        self.0.write(&bytes[..bytes.len().min(libc::PIPE_BUF)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
