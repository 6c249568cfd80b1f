//! Collects the latencies of one phase of a run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_runtime::{Instant, Runtime};

use super::Latencies;

/// The results of one kind of operation, over all volumes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metric {
    pub completed_count: u64,
    /// Scheduled operations that were never sent, because the target fell behind. The time that
    /// they had waited is included in `latencies`, whose percentiles are then lower bounds.
    pub unsent_count: u64,
    pub byte_count: u64,
    pub latencies: Latencies,
    pub worst_volume: WorstVolume,
    /// By the Unix time, in seconds, at which the operations completed.
    pub timeline: BTreeMap<u64, Latencies>,
}

/// The volume with the highest 99th percentile.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorstVolume {
    pub name: String,
    pub p99_ms: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub metrics: BTreeMap<String, Metric>,
    /// How long after their scheduled time the generator itself sent operations.
    pub generator_lateness: Latencies,
    /// The longest time from first sending an operation to its completion, reconnects included.
    pub longest_stall_ms: f64,
    pub reconnect_count: u64,
}

impl Measurements {
    /// Adds the measurements that another generator took at the same time, on other volumes.
    pub fn merge(&mut self, other: Self) {
        for (name, metric) in other.metrics {
            self.metrics.entry(name).or_default().merge(metric);
        }
        self.generator_lateness.merge(&other.generator_lateness);
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
        self.reconnect_count += other.reconnect_count;
    }
}

impl Metric {
    /// Returns the median of the 99th percentiles of the seconds in `timeline`.
    pub fn get_median_second_p99_ms(&self) -> f64 {
        let mut values: Vec<_> =
            self.timeline.values().map(|latencies| latencies.get_percentile_ms(99.0)).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied().unwrap_or_default()
    }

    fn merge(&mut self, other: Self) {
        self.completed_count += other.completed_count;
        self.unsent_count += other.unsent_count;
        self.byte_count += other.byte_count;
        self.latencies.merge(&other.latencies);
        if other.worst_volume.p99_ms >= self.worst_volume.p99_ms {
            self.worst_volume = other.worst_volume;
        }
        for (second, latencies) in other.timeline {
            self.timeline.entry(second).or_default().merge(&latencies);
        }
    }
}

/// A shared handle to the measurements of one phase.
#[derive(Clone)]
pub struct Recorder {
    /// The wall clock's lead over the monotonic clock.
    clock_offset: Duration,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Without `metrics`, which are filled in at the end.
    measurements: Measurements,
    metrics: BTreeMap<&'static str, (Metric, BTreeMap<Arc<str>, Latencies>)>,
}

/// One operation of one volume.
pub(super) struct Sample<'a> {
    pub metric: &'static str,
    pub volume: &'a Arc<str>,
    pub byte_count: u64,
    pub scheduled_at: Instant,
    pub sent_at: Option<Instant>,
    pub finished_at: Instant,
}

impl Recorder {
    pub fn new(runtime: &Runtime) -> Self {
        let clock_offset = runtime.get_unix_time().saturating_sub(runtime.now().0);
        Self { clock_offset, state: Arc::default() }
    }

    pub fn into_measurements(self) -> Measurements {
        let State { mut measurements, metrics } = std::mem::take(&mut *self.state.lock());
        for (name, (mut metric, volumes)) in metrics {
            for (volume, latencies) in volumes {
                let p99_ms = latencies.get_percentile_ms(99.0);
                let worst_volume = WorstVolume { name: volume.to_string(), p99_ms };
                metric.merge(Metric { latencies, worst_volume, ..Metric::default() });
            }
            measurements.metrics.insert(name.to_owned(), metric);
        }
        measurements
    }

    pub(super) fn record_sample(&self, sample: Sample<'_>) {
        let latency = sample.finished_at - sample.scheduled_at;
        let State { measurements, metrics } = &mut *self.state.lock();
        let (metric, volumes) = metrics.entry(sample.metric).or_default();
        volumes.entry(sample.volume.clone()).or_default().record(latency);
        let Some(sent_at) = sample.sent_at else {
            metric.unsent_count += 1;
            return;
        };
        metric.completed_count += 1;
        metric.byte_count += sample.byte_count;
        let second = (sample.finished_at.0 + self.clock_offset).as_secs();
        metric.timeline.entry(second).or_default().record(latency);
        let stall_ms = (sample.finished_at - sent_at).as_micros() as f64 / 1000.0;
        measurements.longest_stall_ms = measurements.longest_stall_ms.max(stall_ms);
    }

    pub(super) fn record_lateness(&self, lateness: Duration) {
        self.state.lock().measurements.generator_lateness.record(lateness);
    }

    pub(super) fn record_reconnect(&self) {
        self.state.lock().measurements.reconnect_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_second_is_not_affected_by_a_slow_one() {
        let mut metric = Metric::default();
        for (second, microseconds) in [(0, 100), (0, 2000), (1, 900_000), (2, 1000)] {
            metric.timeline.entry(second).or_default().record(Duration::from_micros(microseconds));
        }
        assert_eq!(metric.get_median_second_p99_ms(), 2.0);
    }
}
