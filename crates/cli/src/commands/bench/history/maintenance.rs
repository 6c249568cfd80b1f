//! The time of listing, collection, checks, diffs and scheduled snapshots in a filled cluster.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{CheckRequest, GcRequest, SetScheduleRequest, SnapshotSchedule};

use super::full_volume::FullVolume;
use super::{Cluster, Options, Population, Report, get_snapshot_name};

const MAX_CONCURRENT_CALLS: usize = 512;
const READER_COUNT: usize = 4;
/// A sample of a full volume takes about a hundred GETs, which must not outnumber the collection's.
const FULL_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The exports that are verified after the collection.
const FINAL_EXPORT_COUNT: u64 = 200;
/// A snapshot is always due on this schedule, and none expires during a run.
const IMMEDIATE_SCHEDULE: SnapshotSchedule =
    SnapshotSchedule { interval_seconds: 1, retention_seconds: 3600 };

pub async fn measure_maintenance(
    cluster: &Cluster,
    population: &Population,
    options: &Options,
) -> Result<Report> {
    let client = &cluster.client;
    let mut report = Report::new(options)?;
    let volumes = report.add_duration("list_volumes", client.list_volumes()).await?;
    report.add_value("volume_count", volumes.len());
    report.add_value(
        "snapshot_count",
        volumes.iter().map(|volume| volume.snapshot_count).sum::<u64>(),
    );
    if let Some(volume) = volumes.first() {
        report.add_duration("show_volume", client.get_volume(&volume.name)).await?;
    }
    let full_volumes = &population.full_volumes;
    try_join_all(full_volumes.iter().map(|volume| volume.delete_expired_snapshot(cluster))).await?;

    let verified_count = Cell::new(0);
    let verify_exports = async |count: u64| {
        try_join_all((0..READER_COUNT).filter(|_| population.volume_count > 0).map(async |_| {
            for _ in 0..count / READER_COUNT as u64 {
                verify_random_export(cluster, population).await?;
                verified_count.set(verified_count.get() + 1);
            }
            anyhow::Ok(())
        }))
        .await
    };
    let sample_full_volumes = async {
        for volume in full_volumes.iter().cycle() {
            cluster.runtime.sleep(FULL_SAMPLE_INTERVAL).await;
            volume.verify_sample(cluster, draw_day(cluster, population)).await?;
        }
        anyhow::Ok(())
    };
    let request = GcRequest::default();
    let gc = tokio::select! {
        gc = report.add_usage("gc", client.run_gc(&request, |_| ())) => gc?,
        Err(error) = verify_exports(u64::MAX) => return Err(error),
        Err(error) = sample_full_volumes => return Err(error),
    };
    ensure!(
        gc.problems.is_empty(),
        "gc failed for {} volumes: {:?}",
        gc.problems.len(),
        gc.problems[0]
    );
    report.add_value("gc_rewritten_bytes", gc.rewritten_bytes);
    report.add_value("gc_deleted_bytes", gc.deleted_bytes);
    verify_exports(FINAL_EXPORT_COUNT).await?;
    report.add_value("verified_export_count", verified_count.get());
    for volume in full_volumes {
        let days = (0..population.snapshot_count).map(Some).chain([None]);
        try_join_all(days.map(|day| volume.verify_sample(cluster, day))).await?;
    }
    if let Some(volume) = full_volumes.first() {
        measure_check_and_diff(cluster, volume, options.verify, &mut report).await?;
    }

    set_schedules(cluster, population, Some(IMMEDIATE_SCHEDULE)).await?;
    cluster.runtime.sleep(Duration::from_secs(IMMEDIATE_SCHEDULE.interval_seconds)).await;
    let result = report.add_duration("scheduled_snapshots", client.run_schedules(|_| ())).await;
    set_schedules(cluster, population, None).await?;
    let schedules = result?;
    ensure!(
        schedules.problems.is_empty(),
        "a scheduled snapshot failed: {:?}",
        schedules.problems[0]
    );
    report.add_value("scheduled_snapshots_count", schedules.created_snapshot_count);
    Ok(report)
}

async fn measure_check_and_diff(
    cluster: &Cluster,
    volume: &FullVolume,
    verify_data: bool,
    report: &mut Report,
) -> Result<()> {
    let request = CheckRequest { volume: Some(volume.name.clone()), verify_data };
    let check = report.add_usage("check", cluster.client.run_check(&request, |_| ())).await?;
    ensure!(check.problems.is_empty(), "check found damage: {:?}", check.problems[0]);
    let [old, new] = [2, 1].map(|age| get_snapshot_name(volume.snapshot_count.saturating_sub(age)));
    let diff = cluster.client.diff_snapshots(&volume.name, &old, &new);
    let range_count = report.add_usage("diff", diff).await?.len();
    report.add_value("diff_range_count", range_count);
    Ok(())
}

/// Returns the day of a snapshot or, half of the time, `None`.
fn draw_day(cluster: &Cluster, population: &Population) -> Option<u64> {
    Some(cluster.runtime.random_u64() % (2 * population.snapshot_count))
        .filter(|&day| day < population.snapshot_count)
}

async fn set_schedules(
    cluster: &Cluster,
    population: &Population,
    schedule: Option<SnapshotSchedule>,
) -> Result<()> {
    let request = SetScheduleRequest { schedule };
    let calls = stream::iter(0..population.volume_count).map(async |volume| {
        cluster.client.set_schedule(&population.get_volume_name(volume), &request).await.map(drop)
    });
    Ok(calls.buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await?)
}

/// Reads all data of a volume or of one of its snapshots.
async fn verify_random_export(cluster: &Cluster, population: &Population) -> Result<()> {
    let volume = cluster.runtime.random_u64() % population.volume_count;
    let day = draw_day(cluster, population);
    let export = cluster.open_snapshot_or_volume(&population.get_volume_name(volume), day).await?;
    let extents = population.list_extents(volume, day).into_iter();
    try_join_all(extents.map(|extent| export.verify_extent(extent))).await.map(drop)
}
