//! Requested passes over one volume or all. The server that receives the request hands the volumes
//! out to all members, a batch at a time, so that a slow member gets fewer.

use std::collections::BTreeSet;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    ApiError, CheckReport, CheckRequest, GcReport, GcRequest, Problem, Progress, ScheduleReport,
};
use snapdisk_engine::catalog::{find_volume, list_index};
use snapdisk_engine::maintenance::{Collection, CollectionMode};
use snapdisk_engine::records::read_record;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Owner;
use snapdisk_format::{LogId, VolumeId};

use super::sweep::sweep_volumes;
use crate::Server;
use crate::peer::ServerRequest;

const VOLUMES_PER_BATCH: usize = 16;
const CONCURRENT_BATCHES_PER_MEMBER: usize = 4;
const MAX_PEER_COUNT: usize = 63;
const CHECK_REQUESTS_PER_ROOT: u64 = 3;

type ReportProgress<'a> = &'a (dyn Fn(Progress) + Sync);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Job {
    Collect(CollectionMode),
    Check { verify_data: bool },
    RunSchedule,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Target {
    pub volume: VolumeId,
    /// `None` for a volume that has no index entry.
    pub name: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunJob {
    job: Job,
    targets: Vec<Target>,
}

/// A job fills in only its own report.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobReport {
    gc: GcReport,
    check: CheckReport,
    logs: BTreeSet<LogId>,
    schedule: ScheduleReport,
}

impl Job {
    /// The store requests that are charged to the rate limit before a volume's own count is known.
    /// A typical count spaces the volumes evenly; a lower one would start a whole batch at once.
    fn estimate_request_count(self) -> u64 {
        match self {
            Self::Collect(_) | Self::Check { .. } => 32,
            Self::RunSchedule => 2,
        }
    }
}

impl Target {
    fn describe_problem(&self, error: ApiError) -> Problem {
        let volume = self.name.clone().unwrap_or_else(|| self.volume.to_string());
        Problem { volume, message: error.message }
    }
}

impl JobReport {
    fn merge(mut self, other: Self) -> Self {
        self.gc += other.gc;
        self.check += other.check;
        self.logs.extend(other.logs);
        self.schedule += other.schedule;
        self
    }
}

impl ServerRequest for RunJob {
    type Response = JobReport;

    async fn execute(self, server: &Server) -> Result<JobReport, ApiError> {
        Ok(server.run_batch(self.job, &self.targets).await)
    }
}

impl Server {
    /// Compacts and collects now.
    pub async fn run_gc(
        &self,
        request: GcRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<GcReport, ApiError> {
        let mode = if request.dry_run { CollectionMode::DryRun } else { CollectionMode::Apply };
        let volume = request.volume.as_deref();
        let report = self.run_job(Job::Collect(mode), volume, report_progress).await?;
        if volume.is_none() && !request.dry_run {
            self.sweep_logs().await?;
        }
        Ok(report.gc)
    }

    pub async fn run_check(
        &self,
        request: CheckRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<CheckReport, ApiError> {
        let CheckRequest { volume, verify_data } = request;
        let JobReport { mut check, logs, .. } =
            self.run_job(Job::Check { verify_data }, volume.as_deref(), report_progress).await?;
        for log in logs {
            check.problems.extend(self.maintenance.maintainer.check_log(log, verify_data).await);
        }
        Ok(check)
    }

    /// Takes all scheduled snapshots that are due, without waiting for the background scan.
    pub async fn run_schedules(
        &self,
        report_progress: ReportProgress<'_>,
    ) -> Result<ScheduleReport, ApiError> {
        Ok(self.run_job(Job::RunSchedule, None, report_progress).await?.schedule)
    }

    async fn run_job(
        &self,
        job: Job,
        name: Option<&str>,
        report_progress: ReportProgress<'_>,
    ) -> Result<JobReport, ApiError> {
        if let Some(name) = name {
            let volume = find_volume(&self.store, name).await?.id;
            let target = Target { volume, name: Some(name.to_owned()) };
            return Ok(self.distribute_job(job, &[target], report_progress).await);
        }
        let entries = list_index(&self.store).await?.into_iter();
        let targets: Vec<_> =
            entries.map(|entry| Target { volume: entry.volume, name: Some(entry.name) }).collect();
        let report = self.distribute_job(job, &targets, report_progress).await;
        if matches!(job, Job::RunSchedule) {
            return Ok(report);
        }
        let mut unindexed = sweep_volumes(&self.store).await?;
        for target in &targets {
            unindexed.remove(&target.volume);
        }
        let targets: Vec<_> =
            unindexed.into_iter().map(|volume| Target { volume, name: None }).collect();
        Ok(report.merge(self.distribute_job(job, &targets, &|_| ()).await))
    }

    async fn distribute_job(
        &self,
        job: Job,
        targets: &[Target],
        report_progress: ReportProgress<'_>,
    ) -> JobReport {
        let batches = &Mutex::new(targets.chunks(VOLUMES_PER_BATCH));
        let total_volume_count = targets.len() as u64;
        let progress = &Mutex::new(Progress { completed_volume_count: 0, total_volume_count });
        report_progress(*progress.lock());
        let run_worker = |mut peer: Option<Owner>| async move {
            let mut report = JobReport::default();
            let take_batch = || batches.lock().next();
            while let Some(batch) = take_batch() {
                let request = RunJob { job, targets: batch.to_vec() };
                let peer_report = match &peer {
                    Some(peer) => self.call_peer(peer, request).await.ok(),
                    None => None,
                };
                report = report.merge(match peer_report {
                    Some(peer_report) => peer_report,
                    // Jobs may be repeated, so this server takes the place of a peer that failed.
                    None => {
                        peer = None;
                        self.run_batch(job, batch).await
                    }
                });
                let mut progress = progress.lock();
                progress.completed_volume_count += batch.len() as u64;
                report_progress(*progress);
            }
            report
        };
        let members = self.get_members();
        let peers = members.iter().filter(|member| !self.is_self(member)).take(MAX_PEER_COUNT);
        let executors: Vec<_> = [None].into_iter().chain(peers.cloned().map(Some)).collect();
        let workers =
            (0..CONCURRENT_BATCHES_PER_MEMBER).flat_map(|_| executors.clone()).map(run_worker);
        join_all(workers).await.into_iter().fold(JobReport::default(), JobReport::merge)
    }

    async fn run_batch(&self, job: Job, targets: &[Target]) -> JobReport {
        // One task per volume, so that the tasks of checkpoints are polled between them.
        let tasks = targets.iter().cloned().map(|target| {
            let server = self.clone();
            self.runtime.spawn_background(async move { server.run_volume_job(job, &target).await })
        });
        join_all(tasks).await.into_iter().fold(JobReport::default(), JobReport::merge)
    }

    async fn run_volume_job(&self, job: Job, target: &Target) -> JobReport {
        let pacer = &self.maintenance.job_pacer;
        pacer.wait_for_turn(job.estimate_request_count()).await;
        let mut report = JobReport::default();
        let request_count = match job {
            Job::Collect(mode) => match self.collect_target(target, mode).await {
                Ok(collection) => {
                    report.gc = collection.report;
                    collection.request_count
                }
                Err(error) => {
                    report.gc.problems.push(target.describe_problem(error));
                    0
                }
            },
            Job::Check { verify_data } => {
                let check =
                    self.maintenance.maintainer.check_volume(target.volume, verify_data).await;
                (report.check, report.logs) = (check.report, check.logs);
                CHECK_REQUESTS_PER_ROOT * (report.check.snapshot_count + 2)
            }
            Job::RunSchedule => {
                report.schedule.volume_count = 1;
                match self.run_stored_schedule(target.volume).await {
                    Ok(is_created) => report.schedule.created_snapshot_count = is_created.into(),
                    Err(error) => report.schedule.problems.push(target.describe_problem(error)),
                }
                0
            }
        };
        pacer.add_cost(request_count.saturating_sub(job.estimate_request_count()));
        report
    }

    async fn run_stored_schedule(&self, volume: VolumeId) -> Result<bool, ApiError> {
        match read_record(&self.store, &get_manifest_key(volume)).await? {
            Some(manifest) => self.run_schedule(manifest).await,
            None => Ok(false),
        }
    }

    pub(super) async fn collect_target(
        &self,
        target: &Target,
        mode: CollectionMode,
    ) -> Result<Collection, ApiError> {
        let maintainer = &self.maintenance.maintainer;
        maintainer.collect_family(self, target.volume, target.name.as_deref(), mode).await
    }
}
