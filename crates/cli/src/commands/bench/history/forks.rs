//! The latency of snapshots and forks.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::CreateVolumeRequest;
use snapdisk_workload::BLOCK_BYTES;
use snapdisk_workload::load::Latencies;

use super::{Cluster, Export, Extent, Options, Report};

const DEFAULT_SPAN_BYTES: u64 = 1 << 30;
const BLOCKS_PER_FILL_WRITE: u64 = 256;
const MAX_CONCURRENT_WRITES: usize = 32;
const MAX_CONCURRENT_FORKS: usize = 1000;
const VERIFIED_FORK_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of timed snapshots, and of timed forks of the live volume
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// Measure a fork of a fork of a fork..., this many levels below the volume with the data
    #[arg(long, default_value_t = 0)]
    depth: u64,
    /// The number of forks of one snapshot that are requested at once
    #[arg(long, default_value_t = 4000)]
    burst: usize,
}

pub async fn measure_forks(
    cluster: &Cluster,
    arguments: &Arguments,
    options: &Options,
) -> Result<Report> {
    let prefix = cluster.choose_prefix(options);
    let block_count = options.span.unwrap_or(DEFAULT_SPAN_BYTES).div_ceil(BLOCK_BYTES).max(1);
    let size_bytes = options.size.max(block_count * BLOCK_BYTES);
    let request = CreateVolumeRequest {
        name: format!("{prefix}-0"),
        size_bytes,
        durability: options.durability,
        ..Default::default()
    };
    let mut volume = match options.existing {
        true => cluster.client.get_volume(&request.name).await?,
        false => cluster.client.create_volume(&request).await?,
    };
    let mut export = cluster.open_export(&volume.export_name).await?;
    if !options.existing {
        fill_export(&export, block_count).await?;
    }
    let draw_extent = || {
        let tag = cluster.runtime.random_u64();
        Extent { first_block: tag % block_count, block_count: 1, tag }
    };
    for level in 1..=arguments.depth {
        volume = cluster.fork_volume(&volume.name, None, &format!("{prefix}-{level}")).await?;
        export = cluster.open_export(&volume.export_name).await?;
        export.write_extent(draw_extent()).await?;
    }
    cluster.create_snapshot(&volume.name, "filled").await?;

    // Each call follows an unflushed write, which its result must contain.
    let (mut snapshot_latencies, mut fork_latencies) = (Latencies::default(), Latencies::default());
    for index in 0..arguments.count {
        let (extent, name) = (draw_extent(), format!("s{index}"));
        export.write_extent(extent).await?;
        let start = Instant::now();
        cluster.create_snapshot(&volume.name, &name).await?;
        snapshot_latencies.record(start.elapsed());
        cluster
            .open_export(&format!("{}@{name}", volume.name))
            .await?
            .verify_extent(extent)
            .await?;

        let (extent, name) = (draw_extent(), format!("{prefix}-live-{index}"));
        export.write_extent(extent).await?;
        let start = Instant::now();
        cluster.fork_volume(&volume.name, None, &name).await?;
        fork_latencies.record(start.elapsed());
        cluster.open_export(&name).await?.verify_extent(extent).await?;
    }
    let mut report = Report::new(options)?;
    report.add_latencies("snapshot", &snapshot_latencies);
    report.add_latencies("live_fork", &fork_latencies);

    let extent = draw_extent();
    export.write_extent(extent).await?;
    cluster.create_snapshot(&volume.name, "burst").await?;
    let burst = stream::iter(0..arguments.burst)
        .map(async |index| {
            cluster
                .fork_volume(&volume.name, Some("burst"), &format!("{prefix}-burst-{index}"))
                .await
        })
        .buffer_unordered(MAX_CONCURRENT_FORKS)
        .try_collect::<Vec<_>>();
    let forks = report.add_duration("burst", burst).await?;
    for fork in forks.iter().step_by(forks.len().div_ceil(VERIFIED_FORK_COUNT).max(1)) {
        cluster.open_export(&fork.name).await?.verify_extent(extent).await?;
    }
    Ok(report)
}

async fn fill_export(export: &Export, total_block_count: u64) -> Result<()> {
    stream::iter((0..total_block_count).step_by(BLOCKS_PER_FILL_WRITE as usize))
        .map(|first_block| {
            let block_count = BLOCKS_PER_FILL_WRITE.min(total_block_count - first_block);
            export.write_extent(Extent { first_block, block_count, tag: 0 })
        })
        .buffer_unordered(MAX_CONCURRENT_WRITES)
        .try_collect()
        .await
}
