//! Rate limits.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Instant, Runtime};

/// A token bucket, kept as the time at which it is full again. An amount of tokens is given as the
/// time in which it is refilled, so the caller can change the rate between calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Instant,
}

impl TokenBucket {
    /// Returns when all tokens taken so far will have been refilled.
    pub fn get_full_time(&self) -> Instant {
        self.full_at
    }

    /// Takes `cost` unconditionally. Returns when the earlier costs will have been refilled.
    pub fn take_tokens(&mut self, now: Instant, cost: Duration) -> Instant {
        let start = self.full_at.max(now);
        self.full_at = start + cost;
        start
    }

    /// Takes `cost` if a bucket of `capacity` holds that much at `now`.
    pub fn try_take_tokens(&mut self, now: Instant, cost: Duration, capacity: Duration) -> bool {
        let is_available = (self.full_at - now).saturating_add(cost) <= capacity;
        if is_available {
            self.take_tokens(now, cost);
        }
        is_available
    }
}

/// Delays the work of several tasks so that its cost accrues at a fixed rate, without bursts.
pub struct RateLimiter {
    runtime: Runtime,
    cost_per_second: f64,
    bucket: Mutex<TokenBucket>,
}

impl RateLimiter {
    pub fn new(runtime: Runtime, cost_per_second: f64) -> Self {
        Self { runtime, cost_per_second, bucket: Mutex::default() }
    }

    /// Adds `cost`, and waits until all earlier costs have accrued.
    pub async fn acquire_tokens(&self, cost: u64) {
        self.runtime.sleep_until(self.add_cost(cost)).await;
    }

    /// Like [`Self::acquire_tokens`], but may run ahead of the rate by `burst`. So it overtakes
    /// callers that wait for less than that.
    pub async fn acquire_tokens_with_burst(&self, cost: u64, burst: Duration) {
        self.runtime.sleep_until(Instant(self.add_cost(cost).0.saturating_sub(burst))).await;
    }

    /// Delays later work by `cost`. Returns when the earlier costs will have accrued.
    pub fn add_cost(&self, cost: u64) -> Instant {
        let duration = Duration::try_from_secs_f64(cost as f64 / self.cost_per_second);
        self.bucket.lock().take_tokens(self.runtime.now(), duration.unwrap_or(Duration::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn bucket_refills_up_to_its_capacity() {
        let mut bucket = TokenBucket::default();
        let admitted_counts = [10, 11, 11, 100].map(|seconds| {
            let now = Instant(SECOND * seconds);
            (0..9).filter(|_| bucket.try_take_tokens(now, SECOND, SECOND * 3)).count()
        });
        assert_eq!(admitted_counts, [3, 1, 0, 3]);
    }

    #[test]
    fn cost_delays_only_later_callers() {
        let mut bucket = TokenBucket::default();
        let starts = [10, 10, 11, 100]
            .map(|seconds| bucket.take_tokens(Instant(SECOND * seconds), SECOND * 2).0.as_secs());
        assert_eq!(starts, [10, 12, 14, 100]);
    }
}
