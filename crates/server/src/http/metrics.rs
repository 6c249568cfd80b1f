//! `/metrics`: the statistics of all layers, read at each scrape.

mod memory;
mod replication;
mod stages;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use snapdisk_log::ownership;
use snapdisk_runtime::EventCounter;
use snapdisk_store::{CountingStore, Operation, RequestCounts};

pub use self::stages::sample_scheduling_delay;
use crate::{Server, ServerStatistics};

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Each series starts at zero, because `rate` and `increase` do not count the occurrence with which
/// a series appears.
static EVENT_COUNTERS: &[&[&EventCounter]] = &[
    snapdisk_blockmap::events::COUNTERS,
    snapdisk_cluster::events::COUNTERS,
    snapdisk_log::events::COUNTERS,
    snapdisk_maintenance::events::COUNTERS,
    snapdisk_records::events::COUNTERS,
    snapdisk_replica::events::COUNTERS,
    crate::events::COUNTERS,
    snapdisk_volume::events::COUNTERS,
];

pub fn create_registry(server: Server, store: Arc<CountingStore>) -> Arc<Registry> {
    let mut registry = Registry::with_prefix("snapdisk");
    registry.register_collector(Box::new(StatisticsCollector { server, store }));
    Arc::new(registry)
}

/// Any valid credential but a tenant's may call it: no metric names a volume.
pub async fn get_metrics(State(registry): State<Arc<Registry>>) -> impl IntoResponse {
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, OPENMETRICS_TYPE)], body)
}

struct StatisticsCollector {
    server: Server,
    store: Arc<CountingStore>,
}

impl fmt::Debug for StatisticsCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StatisticsCollector").finish_non_exhaustive()
    }
}

impl Collector for StatisticsCollector {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut writer = MetricWriter(encoder);
        let statistics = self.server.get_statistics();
        write_gauges(&mut writer, &statistics)?;
        write_counters(&mut writer, &statistics)?;
        write_storage_counters(&mut writer, &statistics)?;
        replication::write_metrics(&mut writer, &statistics.replication)?;
        memory::write_metrics(&mut writer, &statistics.memory)?;
        stages::write_metrics(&mut writer)?;
        write_store_counters(&mut writer, &self.store)?;
        let help = "Time that a flush or FUA write waited for durability";
        writer.write_metric("commit_seconds", help, &statistics.requests.commit_seconds)?;
        let help = "Time that a read waited for its data and its confirmation";
        writer.write_metric("read_seconds", help, &statistics.requests.read_seconds)?;
        let reply_counts = ownership::counters::COUNTERS.iter().map(|counter| {
            let source = counter.get_name().trim_start_matches(ownership::counters::NAME_PREFIX);
            (source, counter.get_count())
        });
        let help = "Replies by the source that proved this server's ownership";
        writer.write_family("confirmed_replies", help, "source", reply_counts)?;
        let counters = EVENT_COUNTERS.iter().copied().flatten();
        let event_counts: BTreeMap<_, _> =
            counters.map(|counter| (counter.get_name(), counter.get_count())).collect();
        let help = "Infrequent events, such as takeovers, retries and refusals";
        writer.write_family("events", help, "event", event_counts)
    }
}

#[rustfmt::skip]
fn write_gauges(writer: &mut MetricWriter<'_>, server: &ServerStatistics) -> fmt::Result {
    let engine = &server.engine;
    let gauges = [
        ("has_lease", "1 while the server can answer I/O", server.has_lease.into()),
        ("is_draining", "1 while the server takes no new volumes", server.is_draining.into()),
        ("members", "Servers in this server's member list", server.member_count as u64),
        ("volumes", "Volumes that this server owns", server.volume_count as u64),
        ("connections", "NBD and gateway connections", server.connection_count as u64),
        ("overdue_snapshots", "Volumes whose scheduled snapshot is overdue", server.overdue_snapshot_count as u64),
        ("backup_age_seconds", "Age of the cluster's last backup of all volumes", server.backups.age_seconds),
        ("backup_interval_seconds", "Interval of the backup schedule, or 0", server.backups.interval_seconds),
        ("write_buffer_used_bytes", "Writes not yet in the store", engine.write_buffer_used_bytes),
        ("write_buffer_capacity_bytes", "Write buffer size", engine.write_buffer_capacity_bytes),
    ];
    gauges.into_iter().try_for_each(|(name, help, value)| {
        writer.write_metric(name, help, &ConstGauge::new(value))
    })
}

#[rustfmt::skip]
fn write_counters(writer: &mut MetricWriter<'_>, server: &ServerStatistics) -> fmt::Result {
    let ServerStatistics { requests, engine, .. } = server;
    writer.write_counters([
        ("reads", "Executed reads", requests.read_count.get()),
        ("read_bytes", "Bytes of executed reads", requests.read_bytes.get()),
        ("writes", "Executed writes, trims and zero writes", requests.write_count.get()),
        ("written_bytes", "Bytes of executed writes", requests.written_bytes.get()),
        ("request_errors", "NBD requests that failed", requests.error_count.get()),
        ("forwarded_requests", "NBD requests sent on to an owner", requests.forwarded_count.get()),
        ("log_entries", "Committed log entries", engine.log_entry_count),
        ("log_bytes", "Bytes of committed log entries", engine.log_bytes),
        ("bulk_bytes", "Written bytes that bypassed the log", engine.bulk_bytes),
        ("checkpoints", "Committed checkpoints", engine.checkpoint_count),
    ])
}

#[rustfmt::skip]
fn write_storage_counters(writer: &mut MetricWriter<'_>, server: &ServerStatistics) -> fmt::Result {
    let object_cache = &server.object_cache;
    writer.write_family("block_reads", "Reads of stored blocks and pages", "source", [
        ("memory", object_cache.memory_hit_count),
        ("disk", object_cache.disk_hit_count),
        ("store", object_cache.miss_count),
    ])?;
    writer.write_family("fetched_bytes", "Bytes fetched from the store", "reason", [
        ("demand", object_cache.demand_fetched_bytes),
        ("prefetch", object_cache.prefetch_fetched_bytes),
    ])?;
    writer.write_counters([
        ("peer_fetched_bytes", "Bytes fetched from other servers' caches", object_cache.peer_fetched_bytes),
        ("uploaded_segments", "Uploaded segments", object_cache.uploaded_segment_count),
        ("uploaded_segment_bytes", "Bytes of uploaded segments", object_cache.uploaded_segment_bytes),
        ("disk_cache_dropped_bytes", "Bytes that a slow disk missed", object_cache.disk_dropped_bytes),
    ])
}

fn write_store_counters(writer: &mut MetricWriter<'_>, store: &CountingStore) -> fmt::Result {
    let mut write = |name, help, select: fn(RequestCounts) -> u64| {
        let values = Operation::ALL
            .map(|operation| (operation.get_name(), select(store.get_counts(operation))));
        writer.write_family(name, help, "operation", values)
    };
    write("store_requests", "Requests sent, with retries and hedges", |counts| {
        counts.request_count
    })?;
    write("store_errors", "Requests that failed", |counts| counts.error_count)?;
    write("store_bytes", "Payload bytes sent or received", |counts| counts.byte_count)
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_metric(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn write_counters<const N: usize>(&mut self, counters: [(&str, &str, u64); N]) -> fmt::Result {
        counters.into_iter().try_for_each(|(name, help, value)| {
            self.write_metric(name, help, &ConstCounter::new(value))
        })
    }

    /// Writes one counter for each value of `label`.
    fn write_family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        values.into_iter().try_for_each(|(label_value, value)| {
            ConstCounter::new(value).encode(encoder.encode_family(&[(label, label_value)])?)
        })
    }
}
