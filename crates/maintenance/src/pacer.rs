//! A rate limit that is shared by tasks.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};

/// Spaces out work so that its cost accrues at a fixed rate. Idle time earns no burst.
pub struct Pacer {
    runtime: Runtime,
    cost_per_second: f64,
    next_start: Mutex<Instant>,
}

impl Pacer {
    pub fn new(runtime: Runtime, cost_per_second: f64) -> Self {
        Self { runtime, cost_per_second, next_start: Mutex::default() }
    }

    /// Waits until all earlier costs have accrued, and adds `cost`.
    pub async fn wait_for_turn(&self, cost: u64) {
        self.runtime.sleep_until(self.add_cost(cost)).await;
    }

    /// Delays later work by `cost`. Returns when the earlier costs will have accrued.
    pub fn add_cost(&self, cost: u64) -> Instant {
        let duration = Duration::try_from_secs_f64(cost as f64 / self.cost_per_second);
        let mut next_start = self.next_start.lock();
        let start = self.runtime.now().max(*next_start);
        *next_start = start + duration.unwrap_or(Duration::MAX);
        start
    }
}
