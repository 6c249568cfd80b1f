//! Derives the signals that change a shard's limits from its attempts.

use std::time::Duration;

use snapdisk_runtime::Instant;

use super::{Attempt, Priority};
use crate::RequestError;

/// The weight of each attempt in the moving averages of failures and delays.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// How long the backlog of an outage may take to clear.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
/// The latency of a larger write of a log depends mostly on its own size.
const MAX_SAMPLE_BYTES: u64 = 64 << 10;
/// The usual latency is the mean of about this many writes.
const USUAL_SAMPLE_COUNT: u32 = 256;
/// A write counts as delayed at this multiple of the usual latency, and at least this much above it.
const DELAY_FACTOR: u32 = 2;
const MIN_DELAY: Duration = Duration::from_millis(50);
/// A long tail stays below this share of delayed writes.
const MAX_DELAYED_SHARE: f64 = 0.15;
/// In a recovery, clients' reads yield to commits until they wait this many times as long as a write
/// of a log takes. The delay of the commits may have another cause, such as a slow machine.
const MAX_READ_WAIT_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct CongestionMonitor {
    /// Also counts slow attempts.
    pub failure_share: f64,
    throttled_share: f64,
    /// Of the small writes of logs in a recovery.
    delayed_share: f64,
    /// Of the small writes of logs outside a recovery.
    usual_latency: Duration,
    usual_sample_count: u32,
    /// Of the small writes of logs in a recovery.
    recovery_latency: Duration,
    recovery_start: Instant,
    recovery_end: Instant,
    has_recovery_delayed_commits: bool,
}

impl CongestionMonitor {
    /// Follows each write of a log that meets an open circuit breaker.
    pub fn start_recovery(&mut self, now: Instant) {
        (self.recovery_start, self.recovery_end) = (now, now + RECOVERY_DURATION);
        self.recovery_latency = self.usual_latency;
        (self.delayed_share, self.has_recovery_delayed_commits) = (0.0, false);
    }

    /// Returns whether the shard throttles so many requests that `priority` must yield.
    pub fn is_overloaded_for(&self, priority: Priority) -> bool {
        self.throttled_share > priority.get_max_throttled_share()
    }

    pub fn is_congested_for(&self, priority: Priority) -> bool {
        self.failure_share > priority.get_max_failure_share() || self.is_overloaded_for(priority)
    }

    /// Returns whether the backlog of a recent outage has exceeded the shard's capacity.
    pub fn is_recovery_saturated(&self, now: Instant) -> bool {
        self.has_recovery_delayed_commits && now < self.recovery_end
    }

    /// Returns whether a client's read that has waited since `arrival` must no longer yield to commits.
    pub fn is_read_overdue(&self, now: Instant, arrival: Instant) -> bool {
        now - arrival.max(self.recovery_start) > self.recovery_latency * MAX_READ_WAIT_FACTOR
    }

    /// Returns whether `attempt` shows that the backlog of an outage delays the commits.
    pub fn record_attempt(&mut self, now: Instant, attempt: &Attempt<'_>) -> bool {
        add_sample(&mut self.failure_share, attempt.is_failed_or_slow());
        add_sample(&mut self.throttled_share, attempt.failure == Some(&RequestError::Throttled));
        let &Attempt { priority, failure, size_bytes, duration, .. } = attempt;
        if priority > Priority::Commit || failure.is_some() || size_bytes > MAX_SAMPLE_BYTES {
            return false;
        }
        let usual_latency = self.usual_latency;
        let max_latency = (usual_latency * DELAY_FACTOR).max(usual_latency + MIN_DELAY);
        if now >= self.recovery_end || self.usual_sample_count == 0 {
            let count = USUAL_SAMPLE_COUNT.min(self.usual_sample_count + 1);
            let sample = if count == 1 { duration } else { duration.min(max_latency) };
            self.usual_latency = (usual_latency * (count - 1) + sample) / count;
            self.usual_sample_count = count;
            return false;
        }
        self.recovery_latency =
            self.recovery_latency.mul_f64(1.0 - SAMPLE_WEIGHT) + duration.mul_f64(SAMPLE_WEIGHT);
        add_sample(&mut self.delayed_share, duration > max_latency);
        let is_delayed = duration > max_latency && self.delayed_share > MAX_DELAYED_SHARE;
        self.has_recovery_delayed_commits |= is_delayed;
        is_delayed
    }
}

fn add_sample(share: &mut f64, is_counted: bool) {
    *share += (f64::from(is_counted) - *share) * SAMPLE_WEIGHT;
}
