//! Serializes the attempts to lock a gateway's directory.
//!
//! `flock` can test a lock only by taking it, so a concurrent attempt would take a liveness probe
//! for the gateway.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(1);
/// Bounds the wait for a process that was stopped during its probe.
const MAX_ATTEMPT_COUNT: usize = 2000;

/// Runs `operation` under a lock on the parent of `directory`. If that lock is unavailable,
/// `operation` still runs, and may find a dead gateway's directory in use.
pub fn run_with_probe_lock<T>(directory: &Path, operation: impl FnOnce() -> T) -> T {
    let _lock = directory.parent().and_then(lock_directory);
    operation()
}

fn lock_directory(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => return Some(file),
            Err(TryLockError::WouldBlock) => std::thread::sleep(RETRY_DELAY),
            Err(TryLockError::Error(_)) => break,
        }
    }
    None
}
