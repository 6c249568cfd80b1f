//! Recognizes a commit that its client sends as soon as the previous one is acknowledged.
//!
//! A journalling filesystem's `fsync` is such a pair: a flush, and then a FUA write of the commit
//! record. Both share one wait for a log entry. See `journal/shared-log.md`.

use std::time::Duration;

use snapdisk_runtime::Instant;

/// Covers a reply and the next request through a gateway on another machine.
const MAX_DEPENDENT_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct CommitTimes {
    enqueued_at: Instant,
    /// How long the previous batch waited for its entry.
    queue_duration: Duration,
    acknowledged_at: Instant,
}

impl CommitTimes {
    /// Returns the previous batch's time in the log's queue, if it has just been acknowledged.
    pub fn record_enqueue(&mut self, now: Instant) -> Option<Duration> {
        self.enqueued_at = now;
        (now - self.acknowledged_at <= MAX_DEPENDENT_DELAY).then_some(self.queue_duration)
    }

    pub fn record_dequeue(&mut self, now: Instant) {
        self.queue_duration = now - self.enqueued_at;
    }

    pub fn record_acknowledgement(&mut self, now: Instant) {
        self.acknowledged_at = now;
    }
}
