//! Measures the waits of small batches, and recognizes a commit that its client sends as soon as the
//! previous one is acknowledged.
//!
//! A journalling filesystem's `fsync` is such a pair: a flush, and then a FUA write of the commit
//! record. Both share one wait for a log entry. See `journal/shared-log.md`.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::WriteSequence;
use snapdisk_log::LogBatch;
use snapdisk_runtime::Instant;

/// Covers a reply and the next request through a gateway on another machine.
const MAX_DEPENDENT_DELAY: Duration = Duration::from_millis(10);
/// The wait of a larger batch shows its own size more than the server's health.
const MAX_MEASURED_BYTES: u64 = 256 << 10;
const MAX_MEASURED_BATCH_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct CommitTimes {
    enqueued_at: Instant,
    /// How long the previous batch waited for its entry.
    queue_duration: Duration,
    acknowledged_at: Instant,
    /// The end and the enqueue time of small batches whose wait has not ended, oldest first.
    measured_batches: VecDeque<(WriteSequence, Instant)>,
}

impl CommitTimes {
    /// Returns the previous batch's time in the log's queue, if it has just been acknowledged.
    pub fn record_enqueue(&mut self, now: Instant) -> Option<Duration> {
        self.enqueued_at = now;
        (now - self.acknowledged_at <= MAX_DEPENDENT_DELAY).then_some(self.queue_duration)
    }

    /// Returns the time of the enqueue.
    pub fn record_dequeue(&mut self, now: Instant) -> Instant {
        self.queue_duration = now - self.enqueued_at;
        self.enqueued_at
    }

    /// Starts to measure `batches`, which the log has taken together, unless they are large.
    pub fn measure_batches(&mut self, enqueued_at: Instant, batches: &[LogBatch]) {
        let byte_count: u64 = batches.iter().map(LogBatch::get_inline_bytes).sum();
        if let Some(last) = batches.last()
            && (1..=MAX_MEASURED_BYTES).contains(&byte_count)
            && self.measured_batches.len() < MAX_MEASURED_BATCH_COUNT
        {
            self.measured_batches.push_back((last.end.sequence, enqueued_at));
        }
    }

    pub fn record_acknowledgement(&mut self, now: Instant) {
        self.acknowledged_at = now;
    }

    /// Returns the waits of the measured batches up to `end`.
    pub fn take_waits(
        &mut self,
        now: Instant,
        end: WriteSequence,
    ) -> impl Iterator<Item = Duration> {
        let count = self.measured_batches.partition_point(|&(sequence, _)| sequence <= end);
        self.measured_batches.drain(..count).map(move |(_, enqueued_at)| now - enqueued_at)
    }
}
