//! The current latency of a server's writes to its log, which placement compares between servers.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_runtime::Instant;

use super::Store;
use crate::request_class::RequestClass;

const SAMPLE_COUNT: usize = 7;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LogLatency {
    entries: RecentLatencies,
    /// These show the store's latency on a server that writes no entries.
    renewals: RecentLatencies,
}

impl LogLatency {
    pub(super) fn record_request(&mut self, class: RequestClass, now: Instant, latency: Duration) {
        match class {
            RequestClass::LogEntryWrite => self.entries.record_latency(now, latency),
            RequestClass::LogStateWrite => self.renewals.record_latency(now, latency),
            _ => {}
        }
    }
}

impl Store {
    /// Returns the median latency of the last log entries or lease renewals, whichever is higher.
    pub fn get_log_write_latency(&self) -> Duration {
        let (now, latency) = (self.0.runtime.now(), self.0.log_latency.lock());
        latency.entries.compute_median(now).max(latency.renewals.compute_median(now))
    }
}

/// The completion times and latencies of the last requests of one class, oldest first.
#[derive(Default)]
struct RecentLatencies(VecDeque<(Instant, Duration)>);

impl RecentLatencies {
    fn record_latency(&mut self, now: Instant, latency: Duration) {
        if self.0.len() == SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now, latency));
    }

    /// A missing or expired sample counts as zero, so a few slow requests do not raise the median.
    fn compute_median(&self, now: Instant) -> Duration {
        let samples = self.0.iter().filter(|(time, _)| now - *time < SAMPLE_LIFETIME);
        let mut latencies = Vec::from_iter(samples.map(|(_, latency)| *latency));
        latencies.resize(SAMPLE_COUNT, Duration::ZERO);
        *latencies.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}
