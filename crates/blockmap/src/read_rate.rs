//! The recent rate of sequential reads, by which streams share the memory for readahead.

use std::time::Duration;

use snapdisk_runtime::Instant;

/// Spans several round trips to the store, since a stream that waits for it reads in bursts.
const TIME_CONSTANT: Duration = Duration::from_millis(250);

/// A count of blocks that decays with time.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadRate {
    block_count: f64,
    updated_at: Instant,
}

impl ReadRate {
    pub fn add_blocks(&mut self, block_count: u64, now: Instant) {
        self.block_count = self.get_block_count(now) + block_count as f64;
        self.updated_at = self.updated_at.max(now);
    }

    /// Returns 1 if `total` is less than one block, or less than `self`.
    pub fn get_share_of(self, total: Self, now: Instant) -> f64 {
        ((self.get_block_count(now) + 1.0) / (total.get_block_count(now) + 1.0)).min(1.0)
    }

    fn get_block_count(self, now: Instant) -> f64 {
        self.block_count * (-(now - self.updated_at).div_duration_f64(TIME_CONSTANT)).exp()
    }
}
