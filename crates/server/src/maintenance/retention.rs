//! The read of the cluster's settings that precedes each expiry by the cluster's schedule.
//!
//! An expiry cannot be undone. So its retention comes from a read that began after the read of the
//! volume's manifest, and therefore after the reply to any earlier change or restore.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_cluster::SettingsManager;
use snapdisk_format::manifest::Schedule;
use snapdisk_runtime::{Instant, Runtime};
use tokio::sync::{Mutex, Semaphore};

/// After this long, the scheduled snapshot is taken without the expiry.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Above the period at which a server reads the settings anyway.
const MAX_PERIODIC_READ_DELAY: Duration = Duration::from_millis(2500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Half of the concurrent visits. The others share reads of their own, so no rate of visits is too high.
const MAX_WAITING_VISIT_COUNT: usize = 16;

pub(super) struct RetentionReader {
    runtime: Runtime,
    settings: Arc<SettingsManager>,
    /// The start of this reader's last successful read. A read holds the lock.
    last_read_time: Mutex<Option<Instant>>,
    waiting_permits: Semaphore,
}

impl RetentionReader {
    pub fn new(runtime: Runtime, settings: Arc<SettingsManager>) -> Self {
        let waiting_permits = Semaphore::new(MAX_WAITING_VISIT_COUNT);
        Self { runtime, settings, last_read_time: Mutex::default(), waiting_permits }
    }

    /// Lets [`Self::confirm_schedule`] succeed without a request, for a caller that has time.
    pub async fn wait_for_periodic_read(&self, since: Instant) {
        let Ok(_permit) = self.waiting_permits.try_acquire() else { return };
        while self.settings.get_read_time() <= since
            && self.runtime.now() < since + MAX_PERIODIC_READ_DELAY
        {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether snapshots may expire by `schedule`, according to a read that began after `since`.
    pub async fn confirm_schedule(&self, schedule: Schedule, since: Instant) -> bool {
        let read = async {
            let mut last_read_time = self.last_read_time.lock().await;
            if *last_read_time <= Some(since) {
                let now = self.runtime.now();
                self.settings.get_settings().await.ok()?;
                *last_read_time = Some(now);
            }
            Some(())
        };
        (self.settings.get_read_time() > since
            || matches!(self.runtime.timeout(READ_TIMEOUT, read).await, Ok(Some(()))))
            && self.settings.is_cluster_retention_confirmed()
            && self.settings.get_cluster_schedule() == schedule
    }
}
