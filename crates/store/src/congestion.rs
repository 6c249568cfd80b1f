//! Lowers the number of requests in flight to a shard that fails or delays many of them.
//!
//! A fleet shares each shard, so only the servers' own restraint drains its queues. Lease renewals
//! and log entries are exempt, and get the capacity that the other classes give up. A healthy shard
//! imposes no limit beyond each class's own. See `journal/fleet.md`.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::request_class::RequestClass;

/// The weight of each attempt in the moving average of failures.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// A long tail or sporadic errors stay far below this share of failed or slow attempts.
const CONGESTED_FAILURE_SHARE: f64 = 0.3;
/// Each attempt changes its class's limit by this much, so that one round trip halves the limit or
/// adds a half to it.
const LIMIT_STEP: f64 = 0.5;
/// The lowest limits of all shards add up to this fraction of a class's own limit.
const MIN_LIMIT_DIVISOR: usize = 16;
const MIN_LIMIT: usize = 2;

pub(crate) struct ShardLimiter {
    state: Mutex<State>,
    permits: [Semaphore; RequestClass::ALL.len()],
}

struct State {
    failure_share: f64,
    windows: [Window; RequestClass::ALL.len()],
}

struct Window {
    limit: f64,
    min_limit: f64,
    /// The permits that exist. Those above the limit are destroyed when they are released.
    permit_count: usize,
}

pub(crate) struct ShardPermit<'a> {
    limiter: &'a ShardLimiter,
    class: RequestClass,
    permit: Option<SemaphorePermit<'a>>,
}

impl ShardLimiter {
    pub(crate) fn new(shard_count: usize) -> Self {
        let windows = RequestClass::ALL.map(|class| {
            let limit = class.get_concurrency_limit();
            let min_limit = match class.has_priority() {
                true => limit,
                false => (limit / MIN_LIMIT_DIVISOR / shard_count).max(MIN_LIMIT),
            };
            Window { limit: limit as f64, min_limit: min_limit as f64, permit_count: limit }
        });
        Self {
            permits: windows.each_ref().map(|window| Semaphore::new(window.permit_count)),
            state: Mutex::new(State { failure_share: 0.0, windows }),
        }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.state.lock().failure_share > CONGESTED_FAILURE_SHARE
    }

    pub(crate) async fn acquire_permit(&self, class: RequestClass) -> ShardPermit<'_> {
        let permit = self.permits[class as usize].acquire().await.ok();
        ShardPermit { limiter: self, class, permit }
    }

    /// Records an attempt of `class`, and whether it failed or was slow.
    pub(crate) fn record_attempt(&self, class: RequestClass, is_failure: bool) {
        let State { failure_share, windows } = &mut *self.state.lock();
        let (window, permits) = (&mut windows[class as usize], &self.permits[class as usize]);
        *failure_share += (f64::from(is_failure) - *failure_share) * SAMPLE_WEIGHT;
        if *failure_share <= CONGESTED_FAILURE_SHARE {
            window.limit = (window.limit + LIMIT_STEP).min(class.get_concurrency_limit() as f64);
        } else if is_failure {
            // The part of the limit that is not in use has no effect on the shard.
            let in_flight_count = window.permit_count - permits.available_permits();
            window.limit =
                (window.limit.min(in_flight_count as f64) - LIMIT_STEP).max(window.min_limit);
        }
        let limit = window.limit as usize;
        if limit > window.permit_count {
            permits.add_permits(limit - window.permit_count);
            window.permit_count = limit;
        } else {
            window.permit_count -= permits.forget_permits(window.permit_count - limit);
        }
    }
}

impl Drop for ShardPermit<'_> {
    fn drop(&mut self) {
        let window = &mut self.limiter.state.lock().windows[self.class as usize];
        if let Some(permit) = self.permit.take_if(|_| window.permit_count > window.limit as usize) {
            permit.forget();
            window.permit_count -= 1;
        }
    }
}
