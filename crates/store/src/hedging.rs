//! Estimates when a request is late enough to send a second copy.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_COUNT: usize = 32;
/// Requests below this size share one latency class. Each doubling above it is another.
const SMALL_REQUEST_BYTES: u64 = 512 << 10;
const SIZE_CLASS_COUNT: usize = 6;
const INITIAL_DELAY: Duration = Duration::from_secs(1);
const MIN_SLACK: Duration = Duration::from_millis(15);
/// Each request earns one credit, and a hedge costs this many, which caps the extra load.
const HEDGE_COST: u32 = 5;
const MAX_CREDITS: u32 = 20 * HEDGE_COST;

/// Recent latencies of one kind of request.
pub struct LatencyTracker {
    samples: [VecDeque<Duration>; SIZE_CLASS_COUNT],
    credits: u32,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self { samples: Default::default(), credits: MAX_CREDITS }
    }
}

impl LatencyTracker {
    pub fn record_latency(&mut self, size_bytes: u64, latency: Duration) {
        let samples = &mut self.samples[get_size_class(size_bytes)];
        if samples.len() == SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(latency);
        self.credits = (self.credits + 1).min(MAX_CREDITS);
    }

    /// Returns the upper quartile plus a margin. The tail itself must not raise the estimate.
    pub fn get_hedge_delay(&self, size_bytes: u64) -> Duration {
        let mut samples = Vec::from(self.samples[get_size_class(size_bytes)].clone());
        if samples.is_empty() {
            return INITIAL_DELAY;
        }
        let index = samples.len() * 3 / 4;
        let quartile = *samples.select_nth_unstable(index).1;
        quartile + MIN_SLACK.max(quartile * 3 / 10)
    }

    pub(crate) fn try_take_credit(&mut self) -> bool {
        self.credits.checked_sub(HEDGE_COST).map(|credits| self.credits = credits).is_some()
    }
}

fn get_size_class(size_bytes: u64) -> usize {
    (size_bytes / SMALL_REQUEST_BYTES)
        .checked_ilog2()
        .map_or(0, |log| log as usize + 1)
        .min(SIZE_CLASS_COUNT - 1)
}
