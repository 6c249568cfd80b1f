//! Derives the signals that change a shard's limits from its attempts.

use std::time::Duration;

use snapdisk_runtime::Instant;

use super::queueing::{Delay, QueueingDetector};
use super::{Attempt, Priority};
use crate::{Operation, RequestError};

/// The weight of each attempt in the moving averages of failures.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// How long the backlog of an outage may take to clear.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
/// A recovery counts as saturated for this long after a request has passed a queue.
const SATURATION_DURATION: Duration = Duration::from_secs(5);
/// Commits count as behind reads for this long after a slow one has shared a queue with reads.
const SLOW_COMMIT_DURATION: Duration = Duration::from_secs(2);
/// The latency of a larger request depends mostly on its own size.
const MAX_SAMPLE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct CongestionMonitor {
    /// Also counts slow attempts.
    pub failure_share: f64,
    throttled_share: f64,
    /// A server has no log on most shards, so only its reads show their queues.
    reads: QueueingDetector,
    commits: QueueingDetector,
    renewals: QueueingDetector,
    recovery_end: Instant,
    saturation_end: Instant,
    slow_commit_end: Instant,
}

impl CongestionMonitor {
    /// Follows each attempt that meets an open circuit breaker.
    pub fn start_recovery(&mut self, now: Instant) {
        self.recovery_end = now + RECOVERY_DURATION;
        self.list_detectors().into_iter().for_each(QueueingDetector::reset_base_latency);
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
        now < self.saturation_end
    }

    /// Returns whether reads delay log entries, with or without an earlier outage. Those entries are
    /// too few to raise `failure_share`.
    pub fn are_commits_behind_reads(&self, now: Instant) -> bool {
        now < self.slow_commit_end
    }

    /// Returns whether `attempt` has waited behind the backlog of an outage.
    pub fn record_attempt(&mut self, now: Instant, attempt: &Attempt<'_>) -> bool {
        add_sample(&mut self.failure_share, attempt.is_failed_or_slow());
        add_sample(&mut self.throttled_share, attempt.failure == Some(&RequestError::Throttled));
        if attempt.priority == Priority::Commit && attempt.is_slow && self.reads.has_queue() {
            self.slow_commit_end = now + SLOW_COMMIT_DURATION;
        }
        let detector = match (attempt.operation, attempt.priority) {
            _ if attempt.failure.is_some() || attempt.size_bytes > MAX_SAMPLE_BYTES => {
                return false;
            }
            (Operation::Get, _) => &mut self.reads,
            (Operation::Put, Priority::Commit) => &mut self.commits,
            (Operation::Put, Priority::Lease) => &mut self.renewals,
            _ => return false,
        };
        let delay = detector.record_latency(now, attempt.duration);
        match delay {
            Delay::Queue if now < self.recovery_end => {
                self.saturation_end = now + SATURATION_DURATION;
                return true;
            }
            Delay::Lasting => {
                self.list_detectors().into_iter().for_each(QueueingDetector::accept_delay);
                self.saturation_end = now;
            }
            _ => {}
        }
        false
    }

    fn list_detectors(&mut self) -> [&mut QueueingDetector; 3] {
        [&mut self.reads, &mut self.commits, &mut self.renewals]
    }
}

fn add_sample(share: &mut f64, is_counted: bool) {
    *share += (f64::from(is_counted) - *share) * SAMPLE_WEIGHT;
}
