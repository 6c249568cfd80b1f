//! The time until which the driver keeps a device's requests waiting if its gateway dies now.
//!
//! It is a time of the monotonic clock, stored as an empty file's modification time, which needs
//! no free space.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use snapdisk_attach::NbdGateway;
use snapdisk_attach::kernel::{SocketProbe, get_max_reconnect_delay};
use snapdisk_runtime::Task;
use snapdisk_runtime::system::create_runtime;

use crate::state::StateDirectory;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct ResumeDeadline {
    path: PathBuf,
    max_delay: Duration,
    has_gateway_failed: Arc<AtomicBool>,
}

impl ResumeDeadline {
    pub fn new(directory: &StateDirectory, stall_timeout: Duration) -> Self {
        let path = directory.get_path().join("deadline");
        Self {
            path,
            max_delay: get_max_reconnect_delay(stall_timeout),
            has_gateway_failed: Arc::default(),
        }
    }

    /// A missing file counts as passed, since it proves nothing about the device's requests.
    pub fn has_passed(&self) -> bool {
        let deadline = fs::metadata(&self.path).and_then(|metadata| metadata.modified());
        !deadline.is_ok_and(|deadline| deadline > get_monotonic_time())
    }

    /// A gateway that has failed answers with EIO, so its deadline passes before the first such reply.
    pub fn expire_on_failure(&self, gateway: &NbdGateway) {
        let deadline = self.clone();
        gateway.set_failure_callback(move || {
            deadline.has_gateway_failed.store(true, Ordering::Relaxed);
            deadline.set_deadline(get_monotonic_time());
        });
    }

    /// Call it before a connect, so that a process that dies during the connect can be resumed.
    pub fn renew_deadline(&self) {
        if !self.has_gateway_failed.load(Ordering::Relaxed) {
            self.set_deadline(get_monotonic_time() + self.max_delay);
        }
    }

    /// Renews the deadline at once, and then until the task is dropped.
    pub fn start_renewal(self, socket: SocketProbe) -> Task<()> {
        if let Some(deadline) = self.compute_next_deadline(&socket) {
            self.set_deadline(deadline);
        }
        create_runtime().spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                if let Some(deadline) = self.compute_next_deadline(&socket) {
                    // A failure leaves an earlier deadline, which is safe.
                    let _ = self.write_deadline(deadline);
                }
            }
        })
    }

    /// The driver's timeout runs from its close of `socket`, even while this process lives.
    fn compute_next_deadline(&self, socket: &SocketProbe) -> Option<SystemTime> {
        let deadline = get_monotonic_time() + self.max_delay;
        (socket.is_open() && !self.has_gateway_failed.load(Ordering::Relaxed)).then_some(deadline)
    }

    fn set_deadline(&self, deadline: SystemTime) {
        if let Err(error) = self.write_deadline(deadline) {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
    }

    fn write_deadline(&self, deadline: SystemTime) -> io::Result<()> {
        if let Ok(file) = File::open(&self.path) {
            return file.set_modified(deadline);
        }
        // A new file has the time of the wall clock.
        let temporary_path = self.path.with_extension("new");
        File::create(&temporary_path)?.set_modified(deadline)?;
        fs::rename(temporary_path, &self.path)
    }
}

fn get_monotonic_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + clock_gettime(ClockId::Monotonic).try_into().unwrap_or(Duration::ZERO)
}
