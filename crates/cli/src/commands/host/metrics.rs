//! `snapdisk host metrics`: one exporter for all gateways of a host.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use snapdisk_attach::GatewayStatistics;
use snapdisk_host::inventory::{Entry, EntryState, Inventory};

use crate::output::print_line;
use crate::process::{bind_socket, ignore_incidental_signals, notify_ready};

pub const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const LISTEN_BACKLOG: u32 = 128;

#[derive(clap::Args)]
pub struct Arguments {
    /// Serve /metrics on this address instead of printing them once
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Permit an address other than loopback, although it has no authentication
    #[arg(long, requires = "listen")]
    insecure: bool,
}

pub async fn run(arguments: Arguments, inventory: Inventory) -> Result<()> {
    let Some(address) = arguments.listen else {
        return print_line(format_metrics(&inventory, Registry::default())?.trim_end());
    };
    let describe = || format!("cannot use --listen {address:?}");
    let socket = bind_socket(&address).await.with_context(describe)?;
    ensure!(
        socket.local_addr()?.ip().is_loopback() || arguments.insecure,
        "--listen {address} is not a loopback address, so anyone on the network could read the \
         names of this host's volumes; pass --insecure to accept that"
    );
    let listener = socket.listen(LISTEN_BACKLOG).with_context(describe)?;
    let inventory = Arc::new(inventory);
    let get_metrics = move || async move {
        match format_metrics(&inventory, Registry::default()) {
            Ok(body) => Ok(([(CONTENT_TYPE, OPENMETRICS_TYPE)], body)),
            Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))),
        }
    };
    ignore_incidental_signals();
    notify_ready();
    Ok(axum::serve(listener, axum::Router::new().route("/metrics", get(get_metrics))).await?)
}

/// Returns the metrics of `registry`, and those of the gateways.
pub fn format_metrics(inventory: &Inventory, mut registry: Registry) -> Result<String> {
    let mut entries = inventory.list_entries()?;
    entries.retain(|entry| entry.get_location().is_some());
    // The state of an earlier gateway can have the labels of the current one.
    entries.sort_by_cached_key(|entry| (entry.to_string(), entry.status.is_none()));
    entries.dedup_by_key(|entry| entry.to_string());
    registry
        .sub_registry_with_prefix("snapdisk_gateway")
        .register_collector(Box::new(EntryCollector(entries)));
    let mut body = String::new();
    text::encode(&mut body, &registry)?;
    Ok(body)
}

#[derive(Debug)]
struct EntryCollector(Vec<Entry>);

type Statistic = (&'static str, &'static str, fn(&GatewayStatistics) -> f64);

#[rustfmt::skip]
const COUNTERS: [Statistic; 4] = [
    ("stalls", "Periods in which a request waited 0.5 s or longer", |it| it.stall_count as f64),
    ("stall_seconds", "Duration of all stalls", |it| it.total_stall_duration.as_secs_f64()),
    ("reconnects", "Connections to an owner after the first", |it| it.link_count.saturating_sub(1) as f64),
    ("replayed_writes", "Acknowledged writes that were sent again", |it| it.replayed_write_count as f64),
];

#[rustfmt::skip]
const GAUGES: [Statistic; 2] = [
    ("current_stall_seconds", "Age of the oldest stalled request", |it| it.current_stall_duration.as_secs_f64()),
    ("retained_bytes", "Writes that are not yet durable", |it| it.retained_bytes as f64),
];

impl Collector for EntryCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> std::fmt::Result {
        self.write_family(&mut encoder, "up", "1 while the gateway runs", |entry| {
            Some(ConstGauge::new(u64::from(entry.state == EntryState::Running)))
        })?;
        for (name, help, select) in COUNTERS {
            self.write_family(&mut encoder, name, help, |entry| {
                Some(ConstCounter::new(select(&entry.status.as_ref()?.statistics)))
            })?;
        }
        for (name, help, select) in GAUGES {
            self.write_family(&mut encoder, name, help, |entry| {
                Some(ConstGauge::new(select(&entry.status.as_ref()?.statistics)))
            })?;
        }
        let (name, help) = ("certificate_expiry_timestamp_seconds", "When the certificate expires");
        self.write_family(&mut encoder, name, help, |entry| {
            entry.status.as_ref()?.certificate_expiry_unix_seconds.map(ConstGauge::new)
        })?;
        self.write_family(&mut encoder, "build_info", "The gateway's release", |entry| {
            entry.status.as_ref().map(|_| ConstGauge::new(1_u64))
        })
    }
}

impl EntryCollector {
    fn write_family<M: EncodeMetric + TypedMetric>(
        &self,
        encoder: &mut DescriptorEncoder<'_>,
        name: &str,
        help: &str,
        select: impl Fn(&Entry) -> Option<M>,
    ) -> std::fmt::Result {
        let mut encoder = encoder.encode_descriptor(name, help, None, M::TYPE)?;
        for (entry, metric) in self.0.iter().filter_map(|entry| Some((entry, select(entry)?))) {
            let status = entry.status.as_ref().filter(|_| name == "build_info");
            let labels = [
                ("volume", Some(entry.target.as_str())),
                ("path", entry.get_location()),
                ("version", status.map(|status| status.version.as_str())),
            ];
            let labels: Vec<_> =
                labels.iter().filter_map(|&(key, text)| Some((key, text?))).collect();
            metric.encode(encoder.encode_family(&labels)?)?;
        }
        Ok(())
    }
}
