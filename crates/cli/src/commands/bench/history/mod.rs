//! Benchmarks of snapshots, forks and maintenance. They keep the volumes that they create.

mod churn;
mod forks;
mod full_volume;
mod maintenance;
mod population;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value};
use snapdisk_api::client::Client;
use snapdisk_api::{CreateSnapshotRequest, ForkVolumeRequest, VolumeInfo};
use snapdisk_nbd::ClientHandshake;
use snapdisk_runtime::system::create_runtime;
use snapdisk_runtime::{Network, Runtime};
use snapdisk_workload::load::Latencies;
use snapdisk_workload::{BLOCK_BYTES, Content, Pattern};

use super::Options;
use super::probes::Probes;
use crate::client::ClientOptions;
use crate::output::format_fields;
use crate::process::raise_file_limit;
use population::Population;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time snapshots and forks of a volume that is written to, and many forks at once
    Forks(forks::Arguments),
    /// Create, use and delete forks at a fixed rate, and time their reclamation and the listing
    ForkChurn(churn::ForkArguments),
    /// Request many snapshots of one volume at once, while it is idle and while it is in use
    SnapshotBurst(churn::SnapshotArguments),
    /// Create --volumes volumes in fork families, with snapshots of differing content and garbage
    FillHistory(population::Arguments),
    /// Time listing, scheduled snapshots and gc after fill-history, while checking reads
    MaintainHistory(population::Arguments),
}

pub async fn run(
    command: Command,
    options: &Options,
    client_options: &ClientOptions,
) -> Result<()> {
    raise_file_limit()?;
    let client = client_options.create_client()?;
    let cluster = Arc::new(Cluster {
        addresses: client.get_status().await?.list_reachable_addresses(),
        runtime: create_runtime(),
        network: client_options.create_network()?,
        client,
    });
    let report = match command {
        Command::Forks(arguments) => forks::measure_forks(&cluster, &arguments, options).await?,
        Command::ForkChurn(arguments) => {
            churn::measure_fork_churn(&cluster, &arguments, options).await?
        }
        Command::SnapshotBurst(arguments) => {
            churn::measure_snapshot_bursts(&cluster, &arguments, options).await?
        }
        Command::FillHistory(arguments) => {
            Population::new(&arguments, options)?.fill(&cluster, options).await?
        }
        Command::MaintainHistory(arguments) => {
            let population = Population::new(&arguments, options)?;
            maintenance::measure_maintenance(&cluster, &population, options).await?
        }
    };
    client_options.print(&report.fields, |fields| {
        format_fields(fields.iter().map(|(name, value)| (&**name, value.to_string())))
    })
}

fn get_snapshot_name(day: u64) -> String {
    format!("day-{day}")
}

struct Report {
    fields: Map<String, Value>,
    probes: Probes,
}

impl Report {
    fn new(options: &Options) -> Result<Self> {
        Ok(Self { fields: Map::new(), probes: Probes::new(&options.store_stats, &options.pid)? })
    }

    fn add_value(&mut self, name: &str, value: impl Into<Value>) {
        self.fields.insert(name.to_owned(), value.into());
    }

    fn add_latencies(&mut self, name: &str, latencies: &Latencies) {
        for (label, percentile) in [("p50", 50.0), ("p99", 99.0), ("max", 100.0)] {
            self.add_value(&format!("{name}_{label}_ms"), latencies.get_percentile_ms(percentile));
        }
    }

    async fn add_duration<T>(&mut self, name: &str, future: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let output = future.await;
        self.add_seconds(name, start.elapsed());
        output
    }

    fn add_seconds(&mut self, name: &str, duration: Duration) {
        self.add_value(&format!("{name}_seconds"), duration.as_millis() as f64 / 1000.0);
    }

    /// Adds the duration, the requests of --store-stats, and the CPU time and memory of --pid.
    async fn add_usage<T, E: Into<anyhow::Error>>(
        &mut self,
        name: &str,
        future: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let earlier_usage = self.probes.measure_usage().await?;
        let output = self.add_duration(name, future).await.map_err(Into::into)?;
        let usage = self.probes.measure_usage().await?.subtract(&earlier_usage);
        if !usage.stores.is_empty() {
            let request_count: u64 = usage.sum_stores().requests.values().sum();
            self.add_value(&format!("{name}_request_count"), request_count);
        }
        // The first process is the generator.
        let servers = usage.processes.iter().skip(1);
        if let Some(peak_bytes) = servers.clone().map(|server| server.peak_resident_bytes).max() {
            let cpu_seconds = servers.map(|server| server.cpu_seconds).sum();
            self.add_seconds(&format!("{name}_cpu"), Duration::from_secs_f64(cpu_seconds));
            self.add_value(&format!("{name}_peak_resident_mib"), peak_bytes >> 20);
        }
        Ok(output)
    }
}

struct Cluster {
    client: Client,
    addresses: Vec<String>,
    runtime: Runtime,
    network: Arc<dyn Network>,
}

impl Cluster {
    /// Connects through a random server.
    async fn open_export(&self, export_name: &str) -> Result<Export> {
        let index = self.runtime.random_u64().checked_rem(self.addresses.len() as u64);
        let address = &self.addresses[index.context("the cluster has no server")? as usize];
        let connection = self.network.connect(address).await?;
        let handshake =
            ClientHandshake::start_with_tls(connection, self.network.get_tls_upgrade()).await?;
        let transmission = handshake.open_export(export_name).await;
        let transmission =
            transmission.with_context(|| format!("cannot open {export_name} at {address}"))?;
        let client = snapdisk_nbd::Client::start(&self.runtime, transmission);
        Ok(Export { name: export_name.to_owned(), client })
    }

    async fn open_snapshot_or_volume(&self, volume: &str, day: Option<u64>) -> Result<Export> {
        let suffix = day.map(|day| format!("@{}", get_snapshot_name(day))).unwrap_or_default();
        self.open_export(&format!("{volume}{suffix}")).await
    }

    fn choose_prefix(&self, options: &Options) -> String {
        let draw_prefix = || format!("bench-{:08x}", self.runtime.random_u64() as u32);
        options.name.clone().unwrap_or_else(draw_prefix)
    }

    async fn create_snapshot(&self, volume: &str, name: &str) -> Result<()> {
        self.client
            .create_snapshot(volume, &CreateSnapshotRequest { name: name.to_owned() })
            .await?;
        Ok(())
    }

    async fn fork_volume(
        &self,
        source: &str,
        snapshot: Option<&str>,
        name: &str,
    ) -> Result<VolumeInfo> {
        let request = ForkVolumeRequest {
            name: name.to_owned(),
            snapshot: snapshot.map(str::to_owned),
            ..Default::default()
        };
        Ok(self.client.fork_volume(source, &request).await?)
    }
}

/// Blocks that one write fills with the content of its tag.
#[derive(Clone, Copy)]
struct Extent {
    first_block: u64,
    block_count: u64,
    tag: u64,
}

impl Extent {
    fn generate_data(self) -> Vec<u8> {
        let content = Content { tag: self.tag, pattern: Pattern::Incompressible };
        content.generate(self.first_block * BLOCK_BYTES, (self.block_count * BLOCK_BYTES) as usize)
    }
}

struct Export {
    name: String,
    client: snapdisk_nbd::Client,
}

impl Export {
    async fn write_extent(&self, extent: Extent) -> Result<()> {
        self.client.write(extent.first_block * BLOCK_BYTES, extent.generate_data().into()).await?;
        Ok(())
    }

    async fn verify_extent(&self, extent: Extent) -> Result<()> {
        let (offset, expected) = (extent.first_block * BLOCK_BYTES, extent.generate_data());
        let data = self.client.read(offset, expected.len() as u32).await;
        let data = data.with_context(|| format!("cannot read {} at offset {offset}", self.name))?;
        ensure!(data == expected, "{} returned wrong data at offset {offset}", self.name);
        Ok(())
    }
}
