//! Delays a volume's next batch while the server's checkpoints fall behind its log.
//!
//! Reads and bulk uploads continue. The writes that arrive meanwhile join the batch, so a delayed
//! volume also costs less for each byte.

use std::time::Duration;

use snapdisk_runtime::Instant;

use super::Shared;
use super::state::State;

/// A volume logs at least one batch in this time.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(2);
const RATE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The batches that the log last took from a volume.
#[derive(Clone, Copy, Default)]
pub(super) struct LoggedBatches {
    pub taken_at: Instant,
    pub byte_count: u64,
}

impl Shared {
    /// Returns the time after which to ask again, or `None` if the log may take the next batch.
    pub(super) fn find_commit_delay(&self) -> Option<Duration> {
        let context = &self.context;
        let rate = context.checkpoint_scheduler.find_commit_rate_limit(self.shard_index)?;
        let LoggedBatches { taken_at, byte_count } = *self.last_logged_batches.lock();
        let interval = Duration::from_secs_f64(byte_count as f64 / rate).min(MAX_COMMIT_DELAY);
        let delay = taken_at + interval - context.runtime.now();
        // A pause or a shutdown waits for the batch, and admits no further one.
        let is_awaited = || self.state.read(State::check_serving) != Some(Ok(()));
        (!delay.is_zero() && !is_awaited()).then(|| delay.min(RATE_CHECK_INTERVAL))
    }
}
