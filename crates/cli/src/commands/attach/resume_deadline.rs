//! The time until which the driver keeps a device's requests waiting if its gateway dies now.
//!
//! It is a time of the monotonic clock, stored as an empty file's modification time, which needs
//! no free space.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use snapdisk_attach::NbdGateway;
use snapdisk_attach::kernel::get_max_reconnect_delay;

use crate::attachment_state::StateDirectory;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

pub struct ResumeDeadline {
    path: PathBuf,
    max_delay: Duration,
}

impl ResumeDeadline {
    pub fn new(directory: &StateDirectory, stall_timeout: Duration) -> Self {
        let path = directory.get_path().join("deadline");
        Self { path, max_delay: get_max_reconnect_delay(stall_timeout) }
    }

    /// A gateway of an earlier release has no deadline, and is assumed to have just died.
    pub fn create_if_missing(&self) {
        if !self.path.exists() {
            self.renew_deadline();
        }
    }

    pub fn has_passed(&self) -> bool {
        let deadline = fs::metadata(&self.path).and_then(|metadata| metadata.modified());
        deadline.is_ok_and(|deadline| deadline < get_monotonic_time())
    }

    pub fn renew_deadline(&self) {
        if let Err(error) = self.write_deadline() {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
    }

    /// A gateway that has failed answers with EIO, so its deadline then passes at once.
    pub async fn renew_until_failed(mut self, gateway: NbdGateway) {
        while tokio::time::timeout(RENEWAL_INTERVAL, gateway.wait_until_failed()).await.is_err() {
            // A failure leaves an earlier deadline, which is safe.
            let _ = self.write_deadline();
        }
        self.max_delay = Duration::ZERO;
        self.renew_deadline();
    }

    fn write_deadline(&self) -> io::Result<()> {
        let deadline = get_monotonic_time() + self.max_delay;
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
