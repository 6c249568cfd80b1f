//! A latency histogram that survives serialization, so that reports can be merged.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 3;

/// Latencies in microseconds, with an error of at most 0.1%.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Summary", from = "Summary")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.record_microseconds(latency.as_micros() as u64, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the latency in milliseconds at `percentile`, from 0 to 100.
    pub fn get_percentile_ms(&self, percentile: f64) -> f64 {
        self.0.value_at_percentile(percentile) as f64 / 1000.0
    }

    fn record_microseconds(&mut self, value: u64, count: u64) {
        // Unlike `saturating_record_n`, this grows the histogram. Only values from 2^63 on fail.
        self.0.record_n(value.min(u64::MAX >> 2), count).expect("the value is in range");
    }
}

#[derive(Serialize, Deserialize)]
struct Summary {
    count: u64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// Pairs of a latency in microseconds and its count.
    histogram: Vec<(u64, u64)>,
}

impl From<Latencies> for Summary {
    fn from(latencies: Latencies) -> Self {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] =
            [50.0, 90.0, 99.0, 99.9, 100.0].map(|value| latencies.get_percentile_ms(value));
        let buckets = latencies.0.iter_recorded();
        let histogram =
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        Self { count: latencies.get_count(), p50_ms, p90_ms, p99_ms, p999_ms, max_ms, histogram }
    }
}

impl From<Summary> for Latencies {
    fn from(summary: Summary) -> Self {
        let mut latencies = Self::default();
        for (value, count) in summary.histogram {
            latencies.record_microseconds(value, count);
        }
        latencies
    }
}
