//! Short-lived forks, and many concurrent snapshots of one volume.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{CreateVolumeRequest, DeleteVolumeRequest, GcRequest, VolumeInfo};
use snapdisk_workload::load::Latencies;

use super::{Cluster, Extent, Options, Report};

const MAX_CONCURRENT_FORKS: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const INHERITED_EXTENT: Extent = Extent { first_block: 0, block_count: 16, tag: 0 };

#[derive(clap::Args)]
pub struct ForkArguments {
    /// Forks a second
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// The number of forks
    #[arg(long, default_value_t = 1200)]
    count: u32,
}

#[derive(clap::Args)]
pub struct SnapshotArguments {
    /// The number of snapshots that are requested at once
    #[arg(long, default_value_t = 900)]
    count: u16,
}

pub async fn measure_fork_churn(
    cluster: &Cluster,
    arguments: &ForkArguments,
    options: &Options,
) -> Result<Report> {
    let source = create_volume(cluster, options).await?;
    cluster.open_export(&source.export_name).await?.write_extent(INHERITED_EXTENT).await?;
    cluster.create_snapshot(&source.name, "template").await?;
    let initial_count = count_indexed_volumes(cluster).await?;

    let (runtime, start) = (&cluster.runtime, cluster.runtime.now());
    let use_fork = async |index: u32| {
        runtime.sleep_until(start + Duration::from_secs(index.into()) / arguments.rate).await;
        let name = format!("{}-{index}", source.name);
        let fork = cluster.fork_volume(&source.name, Some("template"), &name).await?;
        let export = cluster.open_export(&fork.export_name).await?;
        export.verify_extent(INHERITED_EXTENT).await?;
        export.write_extent(Extent { tag: u64::from(index) + 1, ..INHERITED_EXTENT }).await?;
        export.client.flush().await?;
        export.client.disconnect().await;
        anyhow::Ok(cluster.client.delete_volume(&name, &DeleteVolumeRequest::default()).await?)
    };
    let forks = stream::iter(0..arguments.count).map(use_fork);
    let forks = forks.buffer_unordered(MAX_CONCURRENT_FORKS).try_collect::<()>();
    let (mut report, mut list_durations) = (Report::new(options)?, Vec::new());
    tokio::select! {
        result = report.add_usage("forks", forks) => result?,
        result = time_listings(cluster, &mut list_durations) => result?,
    }
    let quarters = list_durations.chunks(list_durations.len().div_ceil(4).max(1));
    for (number, durations) in (1..).zip(quarters) {
        let mut latencies = Latencies::default();
        durations.iter().for_each(|&duration| latencies.record(duration));
        report.add_latencies(&format!("list_quarter_{number}"), &latencies);
    }

    let start = Instant::now();
    let mut indexed_count = count_indexed_volumes(cluster).await?;
    report.add_value("unreclaimed_fork_count", indexed_count.saturating_sub(initial_count));
    while indexed_count > initial_count {
        let (count, timeout) = (indexed_count - initial_count, options.timeout);
        ensure!(start.elapsed() < *timeout, "{count} forks were not reclaimed within {timeout}");
        runtime.sleep(POLL_INTERVAL).await;
        indexed_count = count_indexed_volumes(cluster).await?;
    }
    report.add_seconds("reclaim", start.elapsed());
    Ok(report)
}

pub async fn measure_snapshot_bursts(
    cluster: &Cluster,
    arguments: &SnapshotArguments,
    options: &Options,
) -> Result<Report> {
    let volume = create_volume(cluster, options).await?;
    let create_snapshots = async |prefix: &str| {
        let create =
            async |index| cluster.create_snapshot(&volume.name, &format!("{prefix}-{index}")).await;
        try_join_all((0..arguments.count).map(create)).await
    };
    let mut report = Report::new(options)?;
    report.add_usage("idle", create_snapshots("idle")).await?;
    let export = cluster.open_export(&volume.export_name).await?;
    export.write_extent(INHERITED_EXTENT).await?;
    report.add_usage("in_use", create_snapshots("in-use")).await?;

    let snapshots = cluster.client.list_snapshots(&volume.name).await?;
    let count = snapshots.iter().filter(|snapshot| !snapshot.is_scheduled).count();
    let expected_count = 2 * usize::from(arguments.count);
    ensure!(count == expected_count, "{count} snapshots are listed, expected {expected_count}");
    if let Some(first) = snapshots.iter().find(|snapshot| snapshot.name.starts_with("in-use")) {
        cluster.open_export(&first.export_name).await?.verify_extent(INHERITED_EXTENT).await?;
    }
    Ok(report)
}

async fn create_volume(cluster: &Cluster, options: &Options) -> Result<VolumeInfo> {
    let request = CreateVolumeRequest {
        name: format!("{}-0", cluster.choose_prefix(options)),
        size_bytes: options.size,
        durability: options.durability,
        ..Default::default()
    };
    Ok(cluster.client.create_volume(&request).await?)
}

/// Ends only with an error.
async fn time_listings(cluster: &Cluster, durations: &mut Vec<Duration>) -> Result<()> {
    loop {
        let start = Instant::now();
        cluster.client.list_volumes().await?;
        durations.push(start.elapsed());
        cluster.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Includes the deleted volumes that have not been reclaimed.
async fn count_indexed_volumes(cluster: &Cluster) -> Result<u64> {
    let request = GcRequest { dry_run: true, ..GcRequest::default() };
    Ok(cluster.client.run_gc(&request, |_| ()).await?.volume_count)
}
