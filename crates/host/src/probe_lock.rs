//! Serializes the attempts to lock a gateway's directory.
//!
//! `flock` can test a lock only by taking it, so a concurrent attempt would take a liveness probe
//! for the gateway.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(1);
/// Bounds the wait for a process that was stopped during its probe.
const MAX_ATTEMPT_COUNT: usize = 2000;
/// Set from a timeout to the next success, so that each stopped process is awaited only once.
static HAS_TIMED_OUT: AtomicBool = AtomicBool::new(false);

/// Queues the threads of this process, which would otherwise all poll the file lock.
static THREAD_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

/// Runs `operation` under a lock on the parent of `directory`. If that lock is unavailable,
/// `operation` still runs, and may find a dead gateway's directory in use.
pub fn run_with_probe_lock<T>(directory: &Path, operation: impl FnOnce() -> T) -> T {
    let _thread_lock = THREAD_LOCK.lock();
    let _lock = directory.parent().and_then(lock_directory);
    operation()
}

fn lock_directory(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => {
                HAS_TIMED_OUT.store(false, Ordering::Relaxed);
                return Some(file);
            }
            Err(_) if HAS_TIMED_OUT.load(Ordering::Relaxed) => return None,
            Err(TryLockError::WouldBlock) => std::thread::sleep(RETRY_DELAY),
            Err(TryLockError::Error(_)) => return None,
        }
    }
    HAS_TIMED_OUT.store(true, Ordering::Relaxed);
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_for_a_stopped_process_do_not_add_up() {
        const PROBE_COUNT: u32 = 30;
        let root = tempfile::tempdir().unwrap();
        let _lock = lock_directory(root.path()).unwrap();
        let start = std::time::Instant::now();
        for _ in 0..PROBE_COUNT {
            run_with_probe_lock(&root.path().join("gateway"), || ());
        }
        assert!(start.elapsed() < RETRY_DELAY * MAX_ATTEMPT_COUNT as u32 * PROBE_COUNT);
    }
}
