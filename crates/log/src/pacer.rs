//! Decides when the next log entry may be sent.
//!
//! Entries are sent at an average interval. A flush that has already waited elsewhere may have its
//! entry early, and the following intervals repay that debt. A store that throttles writes gets
//! fewer and larger entries.

use std::time::Duration;

use snapdisk_runtime::{Instant, TokenBucket};

/// Entries that a server which has been below its rate may send without waiting.
const BURST_ENTRY_COUNT: u32 = 6;
/// Building and sending an entry delays its flushes in proportion to its size. So if entries would
/// be larger than this, the interval shrinks, to at least half. The entries of 160 busy volumes
/// are smaller, so up to that load the PUT rate is constant. See `journal/put-rate.md`.
const TARGET_PAYLOAD_BYTES: f64 = (2560 << 10) as f64;
/// The weight of the last entry in the estimate of the payload rate.
const SMOOTHING_FACTOR: f64 = 0.125;
/// Each interval repays this fraction of the debt.
const REPAYMENT_DIVISOR: u32 = 32;
/// The largest debt, in intervals. Its repayment lengthens an interval by less than a fifth.
const MAX_DEBT_INTERVAL_COUNT: u32 = 6;

pub(crate) struct Pacer {
    max_interval: Duration,
    interval: Duration,
    payload_bytes_per_second: f64,
    bucket: TokenBucket,
    last_sent_at: Instant,
}

impl Pacer {
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            interval: max_interval,
            payload_bytes_per_second: 0.0,
            bucket: TokenBucket::default(),
            last_sent_at: Instant::default(),
        }
    }

    /// `wait_start` is the time from which the longest wait of a queued flush counts.
    pub fn get_send_time(&self, wait_start: Option<Instant>) -> Instant {
        let regular_time = self.bucket.get_full_time();
        let debt = regular_time - (self.last_sent_at + self.interval);
        let wait_start = wait_start.map_or(self.last_sent_at, |start| start.min(self.last_sent_at));
        let earliest_time =
            Instant(regular_time.0.saturating_sub(self.interval * MAX_DEBT_INTERVAL_COUNT));
        (wait_start + self.interval + debt / REPAYMENT_DIVISOR).clamp(earliest_time, regular_time)
    }

    /// `backoff_factor` multiplies the next interval.
    pub fn record_entry(&mut self, now: Instant, payload_bytes: u64, backoff_factor: f64) {
        if self.max_interval.is_zero() {
            return;
        }
        self.last_sent_at = now;
        let rate = payload_bytes as f64 / self.interval.as_secs_f64();
        self.payload_bytes_per_second += SMOOTHING_FACTOR * (rate - self.payload_bytes_per_second);
        let expected_bytes = self.payload_bytes_per_second * self.max_interval.as_secs_f64();
        let size_factor = (TARGET_PAYLOAD_BYTES / expected_bytes).clamp(0.5, 1.0);
        self.interval = self.max_interval.mul_f64(size_factor * backoff_factor);
        let burst_start = Instant(now.0.saturating_sub(self.interval * (BURST_ENTRY_COUNT - 1)));
        self.bucket.take_tokens(burst_start, self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the entries that a log with a 20 ms interval and constant input sends in 10 s.
    fn count_entries(bytes_per_second: f64) -> usize {
        let mut pacer = Pacer::new(Duration::from_millis(20));
        let mut now = Instant::default();
        let mut entry_count = 0;
        while now.0 < Duration::from_secs(10) {
            let elapsed = pacer.get_send_time(None) - now;
            now = now + elapsed;
            pacer.record_entry(now, (bytes_per_second * elapsed.as_secs_f64()) as u64, 1.0);
            entry_count += 1;
        }
        entry_count
    }

    #[test]
    fn rate_rises_with_the_payload_to_at_most_double() {
        assert_eq!(count_entries(1e6), 501);
        assert!((740..=755).contains(&count_entries(75.0 * TARGET_PAYLOAD_BYTES)));
        assert!((990..=1001).contains(&count_entries(1e10)));
    }

    #[test]
    fn idle_log_sends_a_burst_at_once() {
        let mut pacer = Pacer::new(Duration::from_millis(20));
        let now = Instant(Duration::from_secs(1));
        for _ in 0..BURST_ENTRY_COUNT {
            assert!(pacer.get_send_time(None) <= now);
            pacer.record_entry(now, 0, 1.0);
        }
        assert!(pacer.get_send_time(None) > now);
    }

    /// Returns the intervals between 1,000 entries of a busy log with a 20 ms interval, in which
    /// every `period`th entry has a flush that has already waited for 15 ms.
    fn list_intervals(period: usize) -> Vec<Duration> {
        let mut pacer = Pacer::new(Duration::from_millis(20));
        let mut now = Instant::default();
        let send_entry = |index: usize| {
            pacer.record_entry(now, 0, 1.0);
            let wait_start = Instant(now.0.saturating_sub(Duration::from_millis(15)));
            let interval =
                pacer.get_send_time(index.is_multiple_of(period).then_some(wait_start)) - now;
            now = now + interval;
            interval
        };
        (1..=1000).map(send_entry).collect()
    }

    #[test]
    fn prior_wait_shortens_an_interval_and_later_ones_repay_it() {
        let intervals = list_intervals(50);
        assert!(intervals.chunks(50).all(|chunk| chunk[49] < Duration::from_millis(6)));
        assert!(intervals.iter().all(|interval| *interval < Duration::from_millis(21)));
        assert!(intervals.iter().sum::<Duration>() > Duration::from_millis(19_980));
    }

    #[test]
    fn prior_waits_in_every_entry_do_not_raise_the_rate() {
        assert!(list_intervals(1).iter().sum::<Duration>() >= Duration::from_millis(19_880));
    }
}
