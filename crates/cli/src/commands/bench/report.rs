//! The results of a run, as JSON and as text.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use snapdisk_api::DurabilityClass;
use snapdisk_workload::load::{Latencies, Measurements};

use super::probes::Usage;
use crate::output::{format_fields, format_size, format_table};

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub workload: String,
    /// `None` unless the run chose the class.
    pub durability: Option<DurabilityClass>,
    pub volume_count: usize,
    pub seed: u64,
    pub phases: Vec<Phase>,
    /// Why each failed run ended. Its last phase has only the operations that completed.
    pub errors: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub duration_seconds: f64,
    pub measurements: Measurements,
    pub usage: Usage,
}

impl Report {
    pub fn merge(mut self, other: Self) -> Result<Self> {
        if self.phases.len() < other.phases.len() {
            return other.merge(self);
        }
        // A failed run lacks the later phases.
        let has_same_phases = (self.phases.len() == other.phases.len() || !other.errors.is_empty())
            && self.phases.iter().zip(&other.phases).all(|(own, other)| own.name == other.name);
        ensure!(
            self.describe_workload() == other.describe_workload() && has_same_phases,
            "cannot merge a run of {} with one of {}",
            self.describe_kind(),
            other.describe_kind()
        );
        self.volume_count += other.volume_count;
        self.errors.extend(other.errors);
        for (phase, other) in self.phases.iter_mut().zip(other.phases) {
            phase.duration_seconds = phase.duration_seconds.max(other.duration_seconds);
            phase.measurements.merge(other.measurements);
            phase.usage.merge(other.usage);
        }
        Ok(self)
    }

    pub fn format_text(&self, has_timeline: bool) -> String {
        let Self { volume_count, seed, phases, errors, .. } = self;
        let workload = self.describe_workload();
        let outcome = match errors.is_empty() {
            true => "Every read was correct.",
            false => "FAILED: the figures cover only the operations that completed.",
        };
        let mut sections =
            vec![format!("Workload {workload}, volumes {volume_count}, seed {seed}. {outcome}")];
        for phase in phases {
            sections.push(phase.format_text());
            if has_timeline {
                sections.push(phase.format_timeline());
            }
        }
        sections.join("\n\n")
    }

    fn describe_workload(&self) -> String {
        match self.durability.unwrap_or_default() {
            DurabilityClass::Store => self.workload.clone(),
            class => format!("{}, durability {class}", self.workload),
        }
    }

    fn describe_kind(&self) -> String {
        let phases: Vec<_> = self.phases.iter().map(|phase| phase.name.as_str()).collect();
        format!("{} ({})", self.describe_workload(), phases.join(", "))
    }
}

impl Phase {
    fn format_text(&self) -> String {
        let header = [
            "OPERATION",
            "COUNT",
            "PER SECOND",
            "MiB/s",
            "P50 ms",
            "P99 ms",
            "P99.9 ms",
            "MAX ms",
            "MEDIAN SECOND'S P99",
            "WORST VOLUME'S P99",
        ];
        let rows = self.measurements.metrics.iter().map(|(name, metric)| {
            [
                name.clone(),
                metric.completed_count.to_string(),
                format!("{:.1}", self.get_rate(metric.completed_count)),
                format!("{:.1}", self.get_rate(metric.byte_count) / f64::from(1 << 20)),
                format_percentile(&metric.latencies, 50.0),
                format_percentile(&metric.latencies, 99.0),
                format_percentile(&metric.latencies, 99.9),
                format_percentile(&metric.latencies, 100.0),
                format!("{:.2}", metric.get_median_second_p99_ms()),
                format!("{:.2} ({})", metric.worst_volume.p99_ms, metric.worst_volume.name),
            ]
        });
        let (table, fields) = (format_table(header, rows), format_fields(self.list_fields()));
        format!("Phase {}: {:.2} s\n{table}\n{fields}", self.name, self.duration_seconds)
    }

    fn list_fields(&self) -> Vec<(&str, String)> {
        let Measurements { metrics, generator_lateness, longest_stall_ms, reconnect_count } =
            &self.measurements;
        let stall = format!("{longest_stall_ms:.1} ms, with {reconnect_count} reconnects");
        let mut fields = vec![("longest stall", stall)];
        let unsent_count: u64 = metrics.values().map(|metric| metric.unsent_count).sum();
        if unsent_count > 0 {
            let text = format!("{unsent_count} operations unsent; latencies are lower bounds");
            fields.push(("OVERLOADED", text));
        }
        if generator_lateness.get_count() > 0 {
            let [p50, p99, max] =
                [50.0, 99.0, 100.0].map(|value| format_percentile(generator_lateness, value));
            fields
                .push(("generator lateness", format!("p50 {p50} ms, p99 {p99} ms, max {max} ms")));
        }
        if !self.usage.stores.is_empty() {
            let total = self.usage.sum_stores();
            let rates = total.requests.iter().map(|(method, count)| {
                format!("{method} {count} ({:.1}/s)", self.get_rate(*count))
            });
            fields.push(("store requests", rates.collect::<Vec<_>>().join(", ")));
            let [uploaded, fetched] = [total.received_bytes, total.sent_bytes].map(format_size);
            fields.push(("store traffic", format!("{uploaded} uploaded, {fetched} fetched")));
        }
        fields.extend(self.usage.processes.iter().map(|process| {
            let core_count = process.cpu_seconds / self.duration_seconds;
            let memory = format_size(process.peak_resident_bytes);
            (process.name.as_str(), format!("{core_count:.2} cores, peak RSS {memory}"))
        }));
        fields
    }

    fn format_timeline(&self) -> String {
        let rows = self.measurements.metrics.iter().flat_map(|(name, metric)| {
            metric.timeline.iter().map(move |(second, latencies)| {
                let [p50, p99, max] =
                    [50.0, 99.0, 100.0].map(|value| format_percentile(latencies, value));
                [name.clone(), second.to_string(), latencies.get_count().to_string(), p50, p99, max]
            })
        });
        format_table(["OPERATION", "UNIX TIME", "COUNT", "P50 ms", "P99 ms", "MAX ms"], rows)
    }

    fn get_rate(&self, count: u64) -> f64 {
        count as f64 / self.duration_seconds
    }
}

fn format_percentile(latencies: &Latencies, percentile: f64) -> String {
    format!("{:.2}", latencies.get_percentile_ms(percentile))
}
