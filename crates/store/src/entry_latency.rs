//! Detects that log entries take longer than usual, long before their shard counts as congested.

use std::time::Duration;

use snapdisk_runtime::Instant;

const RECENT_SAMPLE_COUNT: u32 = 8;
/// About a minute of a busy log.
const USUAL_SAMPLE_COUNT: u32 = 2048;
const DELAY_FACTOR: f64 = 1.25;
/// Bounds the effect of an outlier or an outage, as a multiple of the usual latency.
const MAX_SAMPLE_FACTOR: f64 = 2.0;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct EntryLatency {
    sample_count: u32,
    recent_seconds: f64,
    usual_seconds: f64,
    last_sample_time: Instant,
}

impl EntryLatency {
    pub(crate) fn record_latency(&mut self, now: Instant, latency: Duration) {
        let mut seconds = latency.as_secs_f64();
        if self.usual_seconds > 0.0 {
            seconds = seconds.min(self.usual_seconds * MAX_SAMPLE_FACTOR);
        }
        self.sample_count = USUAL_SAMPLE_COUNT.min(self.sample_count + 1);
        let recent_count = RECENT_SAMPLE_COUNT.min(self.sample_count);
        self.recent_seconds += (seconds - self.recent_seconds) / f64::from(recent_count);
        self.usual_seconds += (seconds - self.usual_seconds) / f64::from(self.sample_count);
        self.last_sample_time = now;
    }

    pub(crate) fn is_elevated(&self, now: Instant) -> bool {
        now - self.last_sample_time < SAMPLE_LIFETIME
            && self.recent_seconds > self.usual_seconds * DELAY_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_series_of_recent_slow_entries_counts() {
        let (mut latency, now) = (EntryLatency::default(), Instant::default());
        for (count, milliseconds, expected) in
            [(3000, 50, false), (1, 5000, false), (300, 80, true), (20, 50, false), (8, 200, true)]
        {
            (0..count)
                .for_each(|_| latency.record_latency(now, Duration::from_millis(milliseconds)));
            assert_eq!(latency.is_elevated(now), expected, "{count} of {milliseconds} ms");
        }
        assert!(!latency.is_elevated(now + SAMPLE_LIFETIME));
    }
}
