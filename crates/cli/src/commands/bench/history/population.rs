//! Volumes whose content is a function of their index, so that any later run can verify them.
//!
//! The first volume of each family is created empty, and the others are forks of its snapshots.
//! Before each snapshot, a volume overwrites one of a few slots. Finally it writes a scratch
//! area, snapshots it, overwrites most of it and deletes that snapshot, which leaves both
//! garbage and a sparse segment.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::CreateVolumeRequest;
use snapdisk_workload::BLOCK_BYTES;

use super::full_volume::FullVolume;
use super::{Cluster, Extent, Options, Report, get_snapshot_name};
use crate::output::create_progress_bar;

const DEFAULT_VOLUME_COUNT: u16 = 40_000;
const FAMILY_SIZE: u64 = 10;
/// One volume in this many writes `LARGE_SCALE` times as much.
const LARGE_PERIOD: u64 = 100;
const LARGE_SCALE: u64 = 32;
const SLOT_COUNT: u64 = 20;
const SMALL_SLOT_BLOCK_COUNT: u64 = 2;
/// The distance between slots, so that each is in a map page of its own.
const SLOT_STRIDE_BLOCKS: u64 = 1024;
const SMALL_SCRATCH_BLOCK_COUNT: u64 = 48;
const MAX_CONCURRENT_FAMILIES: usize = 256;
const MAX_CONCURRENT_FULL_VOLUMES: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of snapshots of each volume
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..1000))]
    snapshots: u64,
    /// How many of the volumes are full of data within --span (default: all of their size)
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    full_volumes: u16,
    /// The percentage of its blocks that a full volume overwrites before each snapshot
    #[arg(long, value_name = "PERCENT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100))]
    churn: u64,
}

#[derive(Clone)]
pub struct Population {
    prefix: String,
    size_bytes: u64,
    durability: Option<snapdisk_api::DurabilityClass>,
    /// Without the full volumes.
    pub volume_count: u64,
    pub snapshot_count: u64,
    pub full_volumes: Vec<FullVolume>,
}

impl Population {
    pub fn new(arguments: &Arguments, options: &Options) -> Result<Self> {
        let prefix = options.name.clone().unwrap_or_else(|| "history".to_owned());
        let (total_count, full_count) =
            (options.volumes.unwrap_or(DEFAULT_VOLUME_COUNT), arguments.full_volumes);
        let volume_count = total_count.checked_sub(full_count).with_context(|| {
            format!("--full-volumes {full_count} exceeds --volumes {total_count}")
        })?;
        let describe_full_volume = |index| FullVolume {
            name: format!("{prefix}-full-{index}"),
            index,
            size_bytes: options.size,
            block_count: (options.span.unwrap_or(u64::MAX).min(options.size) / BLOCK_BYTES).max(1),
            durability: options.durability,
            snapshot_count: arguments.snapshots,
            churn_percent: arguments.churn,
        };
        Ok(Self {
            full_volumes: (0..full_count.into()).map(describe_full_volume).collect(),
            prefix,
            size_bytes: options.size,
            durability: options.durability,
            volume_count: volume_count.into(),
            snapshot_count: arguments.snapshots,
        })
    }

    pub fn get_volume_name(&self, volume: u64) -> String {
        format!("{}-{volume}", self.prefix)
    }

    /// Returns the content of the snapshot of `day` or, for `None`, of the volume.
    pub fn list_extents(&self, volume: u64, day: Option<u64>) -> Vec<Extent> {
        let mut extents = match self.get_origin(volume) {
            Some((parent, parent_day)) => self.list_extents(parent, Some(parent_day)),
            None => Vec::new(),
        };
        let last_day = day.unwrap_or(self.snapshot_count - 1);
        let first_day = (last_day + 1).saturating_sub(SLOT_COUNT);
        extents.extend((first_day..=last_day).map(|day| get_daily_extent(volume, day)));
        if day.is_none() {
            let (scratch, overwritten_count) = get_scratch_extent(volume);
            let first_block = scratch.first_block + overwritten_count;
            extents.push(Extent {
                first_block,
                block_count: scratch.block_count - overwritten_count,
                ..scratch
            });
        }
        extents
    }

    fn get_origin(&self, volume: u64) -> Option<(u64, u64)> {
        let position = volume % FAMILY_SIZE;
        (position > 0).then(|| (volume - position, position * self.snapshot_count / FAMILY_SIZE))
    }

    pub async fn fill(&self, cluster: &Arc<Cluster>, options: &Options) -> Result<Report> {
        let progress = create_progress_bar("Filling", "{pos}/{len} volumes", self.volume_count)?;
        let fill_family = |first_volume: u64| {
            let (population, cluster_handle, progress) =
                (self.clone(), cluster.clone(), progress.clone());
            cluster.runtime.spawn(async move {
                for volume in first_volume..population.volume_count.min(first_volume + FAMILY_SIZE)
                {
                    population.fill_volume(&cluster_handle, volume).await?;
                    progress.inc(1);
                }
                anyhow::Ok(())
            })
        };
        let families = stream::iter((0..self.volume_count).step_by(FAMILY_SIZE as usize));
        let mut report = Report::new(options)?;
        let fill =
            families.map(fill_family).buffer_unordered(MAX_CONCURRENT_FAMILIES).try_collect::<()>();
        report.add_duration("fill", fill).await?;
        let fills = stream::iter(self.full_volumes.clone()).map(|volume| {
            let cluster_handle = cluster.clone();
            cluster.runtime.spawn(async move { volume.fill(&cluster_handle).await })
        });
        let fill = fills.buffer_unordered(MAX_CONCURRENT_FULL_VOLUMES).try_collect::<()>();
        report.add_duration("fill_full", fill).await?;
        let volume_count = self.volume_count + self.full_volumes.len() as u64;
        report.add_value("volume_count", volume_count);
        report.add_value("snapshot_count", volume_count * self.snapshot_count);
        Ok(report)
    }

    async fn fill_volume(&self, cluster: &Cluster, volume: u64) -> Result<()> {
        let name = self.get_volume_name(volume);
        let info = match self.get_origin(volume) {
            Some((parent, day)) => {
                let snapshot = get_snapshot_name(day);
                cluster.fork_volume(&self.get_volume_name(parent), Some(&snapshot), &name).await?
            }
            None => {
                let request = CreateVolumeRequest {
                    name: name.clone(),
                    size_bytes: self.size_bytes,
                    durability: self.durability,
                    ..Default::default()
                };
                cluster.client.create_volume(&request).await?
            }
        };
        let export = cluster.open_export(&info.export_name).await?;
        for day in 0..self.snapshot_count {
            export.write_extent(get_daily_extent(volume, day)).await?;
            cluster.create_snapshot(&name, &get_snapshot_name(day)).await?;
        }
        let (scratch, overwritten_count) = get_scratch_extent(volume);
        export.write_extent(scratch).await?;
        cluster.create_snapshot(&name, "scratch").await?;
        let zeros = vec![0; (overwritten_count * BLOCK_BYTES) as usize];
        export.client.write(scratch.first_block * BLOCK_BYTES, zeros.into()).await?;
        export.client.flush().await?;
        Ok(cluster.client.delete_snapshot(&name, "scratch").await?)
    }
}

fn get_scale(volume: u64) -> u64 {
    if volume.is_multiple_of(LARGE_PERIOD) { LARGE_SCALE } else { 1 }
}

/// A fork uses other slots than its parent, so it keeps reading the parent's segments.
fn get_daily_extent(volume: u64, day: u64) -> Extent {
    let first_slot = if volume.is_multiple_of(FAMILY_SIZE) { 0 } else { SLOT_COUNT };
    Extent {
        first_block: (first_slot + day % SLOT_COUNT) * SLOT_STRIDE_BLOCKS,
        block_count: SMALL_SLOT_BLOCK_COUNT * get_scale(volume),
        tag: volume << 32 | day,
    }
}

/// Also returns the number of its leading blocks that are overwritten with zeros.
fn get_scratch_extent(volume: u64) -> (Extent, u64) {
    let block_count = SMALL_SCRATCH_BLOCK_COUNT * get_scale(volume);
    let first_block = 2 * SLOT_COUNT * SLOT_STRIDE_BLOCKS;
    (Extent { first_block, block_count, tag: !volume }, block_count * 7 / 8)
}
