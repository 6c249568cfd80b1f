//! The limits that all compactions and checks of a server share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use snapdisk_runtime::{ByteBudget, RateLimiter, Runtime};
use tokio::sync::OwnedSemaphorePermit;

const MAX_SMALL_COPY_BYTES: u64 = 1 << 20;
/// Longer than the queue of large copies at the default rate.
const SMALL_COPY_BURST: Duration = Duration::from_secs(2);
/// Short lists have this fraction of the budget.
const SMALL_LIST_BUDGET_DIVISOR: usize = 3;
const MAX_SMALL_LIST_BYTES: u64 = 2 << 20;
/// The memory of one entry of a list of blocks, with its share of the pages being walked.
const LISTED_BLOCK_BYTES: u64 = 100;
/// The least memory of a walk, which is mostly that of its requests.
const MAP_WALK_BYTES: u64 = 256 << 10;

/// Limits the rate at which blocks are copied or verified.
pub(crate) struct CopyLimiter {
    limiter: RateLimiter,
    idle_rate_factor: u64,
    has_clients: AtomicBool,
}

impl CopyLimiter {
    pub fn new(runtime: Runtime, bytes_per_second: u64, idle_rate_factor: u64) -> Self {
        let limiter = RateLimiter::new(runtime, bytes_per_second as f64);
        Self { limiter, idle_rate_factor: idle_rate_factor.max(1), has_clients: true.into() }
    }

    pub fn set_has_clients(&self, has_clients: bool) {
        self.has_clients.store(has_clients, Ordering::Relaxed);
    }

    pub fn has_clients(&self) -> bool {
        self.has_clients.load(Ordering::Relaxed)
    }

    pub async fn acquire_bytes(&self, length: u64) {
        if length == 0 {
            return;
        }
        let cost = if self.has_clients() { length } else { length.div_ceil(self.idle_rate_factor) };
        let burst = if length <= MAX_SMALL_COPY_BYTES { SMALL_COPY_BURST } else { Duration::ZERO };
        self.limiter.acquire_tokens_with_burst(cost, burst).await;
    }
}

/// The memory of lists of blocks. Short lists have their own share, so they never wait for long ones.
pub(crate) struct BlockListBudget {
    large: ByteBudget,
    small: ByteBudget,
    max_block_count: u64,
}

impl BlockListBudget {
    pub fn new(capacity_bytes: usize, max_block_count: usize) -> Self {
        let small_list_bytes = capacity_bytes / SMALL_LIST_BUDGET_DIVISOR;
        Self {
            large: ByteBudget::new(capacity_bytes - small_list_bytes),
            small: ByteBudget::new(small_list_bytes),
            max_block_count: max_block_count as u64,
        }
    }

    /// Reserves the memory for walking a map and listing up to `block_count` of its blocks.
    pub async fn reserve_list(&self, block_count: u64) -> OwnedSemaphorePermit {
        let length = MAP_WALK_BYTES + block_count.min(self.max_block_count) * LISTED_BLOCK_BYTES;
        let budget = if length <= MAX_SMALL_LIST_BYTES { &self.small } else { &self.large };
        budget.reserve(length.try_into().unwrap_or(u32::MAX)).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn short_list_does_not_wait_behind_long_ones() {
        let budget = BlockListBudget::new(48 << 20, 128 << 10);
        let mut long_lists = join_all((0..8).map(|_| budget.reserve_list(u64::MAX)));
        assert!((&mut long_lists).now_or_never().is_none());
        assert!(budget.reserve_list(1000).now_or_never().is_some());
    }

    #[test]
    fn small_copy_overtakes_large_ones_and_only_an_idle_server_exceeds_the_rate() {
        for (has_clients, expected_seconds) in [(true, 2.0), (false, 0.5)] {
            Simulation::run(1, async |simulation| {
                let runtime = simulation.get_runtime();
                let (limiter, start) =
                    (CopyLimiter::new(runtime.clone(), 64 << 20, 4), runtime.now());
                limiter.set_has_clients(has_clients);
                let mut large_copies = join_all((0..7).map(|_| limiter.acquire_bytes(18 << 20)));
                assert!((&mut large_copies).now_or_never().is_none());
                assert!(limiter.acquire_bytes(1 << 20).now_or_never().is_some());
                limiter.acquire_bytes(16 << 20).await;
                assert!(((runtime.now() - start).as_secs_f64() - expected_seconds).abs() < 0.1);
            });
        }
    }
}
