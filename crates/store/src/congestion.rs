//! Lowers the number of requests in flight to a shard that fails or delays many of them.
//!
//! A fleet shares each shard, so only the servers' own restraint drains its queues. Lease renewals
//! and log entries are exempt, and get the capacity that the other classes give up. A healthy shard
//! imposes no limit beyond each class's own. See `journal/fleet.md`.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::request_class::RequestClass;
use crate::throttling::WriteBackoff;

/// The weight of each attempt in the moving average of failures.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// A long tail or sporadic errors stay far below this share of failed or slow attempts.
const CONGESTED_FAILURE_SHARE: f64 = 0.3;
/// Each attempt changes its class's limit by this much, so that one round trip halves the limit or
/// adds a half to it.
const LIMIT_STEP: f64 = 0.5;
/// The lowest limits of all shards add up to this fraction of a class's own limit. One segment
/// at a time is enough, since it has thousands of times the size of a small request.
const MIN_LIMIT_DIVISOR: usize = 16;
const MIN_LIMIT: usize = 2;
const DATA_READ_CLASSES: [RequestClass; 2] =
    [RequestClass::DataRead, RequestClass::BackgroundDataRead];

pub(crate) struct ShardLimiter {
    pub write_backoff: Mutex<WriteBackoff>,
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
    max_limit: f64,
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
            let min_limit = match class {
                RequestClass::SegmentWrite => 1,
                _ => (limit / MIN_LIMIT_DIVISOR / shard_count).max(MIN_LIMIT),
            };
            let (min_limit, max_limit) = (min_limit as f64, limit as f64);
            Window { limit: max_limit, min_limit, max_limit, permit_count: limit }
        });
        Self {
            write_backoff: Mutex::default(),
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
    ///
    /// After an outage, the backlog of reads also yields to a slow log, down to [`MIN_LIMIT`]. At
    /// other times that would starve the reads of a store that is merely slow.
    pub(crate) fn record_attempt(
        &self,
        class: RequestClass,
        is_failure: bool,
        has_recent_outage: bool,
    ) {
        let State { failure_share, windows } = &mut *self.state.lock();
        *failure_share += (f64::from(is_failure) - *failure_share) * SAMPLE_WEIGHT;
        let is_log_write = class.has_priority();
        let mut change_limit = |class: RequestClass, step| {
            let window = &mut windows[class as usize];
            let min_limit = match has_recent_outage && DATA_READ_CLASSES.contains(&class) {
                true if is_log_write => MIN_LIMIT as f64,
                // The reads of one failing object must not lower the limit any further.
                true => window.min_limit.min(window.limit),
                false => window.min_limit,
            };
            window.change_limit(&self.permits[class as usize], step, min_limit);
        };
        if *failure_share <= CONGESTED_FAILURE_SHARE {
            change_limit(class, LIMIT_STEP);
        } else if is_failure && is_log_write {
            // Segments are most of what competes with the log, and their own latency reveals little.
            change_limit(RequestClass::SegmentWrite, -LIMIT_STEP);
            if has_recent_outage {
                DATA_READ_CLASSES.into_iter().for_each(|class| change_limit(class, -LIMIT_STEP));
            }
        } else if is_failure {
            change_limit(class, -LIMIT_STEP);
        }
    }
}

impl Window {
    fn change_limit(&mut self, permits: &Semaphore, step: f64, min_limit: f64) {
        if step < 0.0 {
            // The part of the limit that is not in use has no effect on the shard.
            self.limit = self.limit.min((self.permit_count - permits.available_permits()) as f64);
        }
        self.limit = (self.limit + step).clamp(min_limit, self.max_limit);
        let limit = self.limit as usize;
        if limit > self.permit_count {
            permits.add_permits(limit - self.permit_count);
            self.permit_count = limit;
        } else {
            self.permit_count -= permits.forget_permits(self.permit_count - limit);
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
