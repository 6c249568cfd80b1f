//! Requested passes over one volume or all. The server that receives the request distributes the
//! volumes over all members, a batch at a time, so that a slow member gets fewer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    ApiError, CheckReport, CheckRequest, ErrorCode, GcReport, GcRequest, Problem, Progress,
    ScheduleReport,
};
use snapdisk_catalog::{
    RequestStart, find_scheduled_snapshot_loss, find_volume, list_complete_index,
    read_listed_manifest,
};
use snapdisk_cluster::{Cluster, Node, ServerRequest};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::{WriteLoss, WriteLossId};
use snapdisk_format::{LogId, VolumeId};
use snapdisk_maintenance::{AffectedVolumes, Collection, CollectionMode, Maintainer, Target};
use snapdisk_records::{KnownVersion, read_manifest, read_unverified_record};
use snapdisk_runtime::RateLimiter;
use tokio::sync::Semaphore;

use super::schedule::SnapshotScheduler;
use super::sweep::{sweep_logs, sweep_volumes};
use crate::distribution::RequestDistributor;
use crate::edit_router::EditRouter;
use crate::loss_source::OwnerLossSource;

const MAX_SWEPT_MANIFEST_COUNT: usize = 1000;
const MAX_VOLUMES_PER_BATCH: usize = 16;
/// A job of few volumes gets smaller batches, so that all members share it.
const MIN_BATCH_COUNT: usize = 256;
/// More than a member runs at once, since a batch lasts as long as its slowest volume.
const CONCURRENT_BATCHES_PER_MEMBER: usize = 32;
const MAX_CONCURRENT_VOLUMES: usize = 64;
/// Each holds a manifest.
const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// A slower lookup continues without its permit, since its shard may be down.
const LOOKUP_SLOT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_LOG_CHECKS: usize = 4;

type ReportProgress<'a> = &'a (dyn Fn(Progress) + Sync);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Job {
    Collect(CollectionMode),
    Check {
        verify_data: bool,
        /// The job covers all volumes, so a fork is checked as its difference from its source.
        #[serde(default)]
        is_incremental: bool,
    },
    RunSchedule,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunJob {
    job: Job,
    targets: Vec<Target>,
}

/// A job fills in only its own report.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobReport {
    target_count: u64,
    gc: GcReport,
    /// A dry run's totals. A volume's later estimate replaces its earlier one.
    estimates: BTreeMap<VolumeId, GcReport>,
    affected_volumes: AffectedVolumes,
    check: CheckReport,
    logs: BTreeSet<LogId>,
    /// The volumes of `logs`.
    log_volumes: BTreeSet<(LogId, VolumeId)>,
    /// The volumes whose check has found no problem, each with the parent that it inherits from.
    #[serde(default)]
    intact_volumes: BTreeMap<VolumeId, Option<VolumeId>>,
    /// All targets of the job, on the server that distributes it.
    #[serde(skip)]
    targets: Vec<Target>,
    schedule: ScheduleReport,
    /// The names of volumes, each with its result of [`find_scheduled_snapshot_loss`].
    #[serde(default, rename = "recent_losses")]
    snapshot_losses: Vec<(String, WriteLoss)>,
}

impl Job {
    /// The store requests that are charged to the rate limit before a volume's own count is known.
    /// A typical count spaces the volumes evenly; a lower one would start a whole batch at once.
    fn estimate_request_count(self) -> u64 {
        match self {
            Self::Collect(_) => 32,
            Self::Check { .. } => 8,
            Self::RunSchedule => 2,
        }
    }
}

fn describe_problem(target: &Target, error: ApiError) -> Problem {
    Problem { volume: format_target_name(target), message: error.message, is_unverified: false }
}

fn format_target_name(target: &Target) -> String {
    target.name.clone().unwrap_or_else(|| target.volume.to_string())
}

impl JobReport {
    /// Returns the targets that are not known to be intact, and all of their descendants.
    fn take_suspect_targets(&mut self) -> Vec<Target> {
        let edges: BTreeSet<_> = (self.intact_volumes.iter())
            .filter_map(|(&child, &parent)| Some((parent?, child)))
            .collect();
        let volumes = self.targets.iter().map(|it| it.volume).chain(edges.iter().map(|it| it.0));
        let mut pending: Vec<_> =
            volumes.filter(|id| !self.intact_volumes.contains_key(id)).collect();
        let mut suspects = BTreeSet::new();
        while let Some(id) = pending.pop() {
            if suspects.insert(id) {
                let children = edges.range((id, VolumeId(0))..=(id, VolumeId(u64::MAX)));
                pending.extend(children.map(|&(_, child)| child));
            }
        }
        self.targets.extract_if(.., |target| suspects.remove(&target.volume)).collect()
    }

    fn merge(&mut self, other: Self) {
        self.target_count += other.target_count;
        self.gc += other.gc;
        self.estimates.extend(other.estimates);
        self.affected_volumes.merge(other.affected_volumes);
        self.check += other.check;
        self.logs.extend(other.logs);
        self.log_volumes.extend(other.log_volumes);
        self.intact_volumes.extend(other.intact_volumes);
        self.schedule += other.schedule;
        self.snapshot_losses.extend(other.snapshot_losses);
    }
}

impl ServerRequest for RunJob {
    const NAME: &str = "RunJob";
    type Handler = JobRunner;
    type Response = JobReport;

    async fn execute(self, runner: &JobRunner) -> Result<JobReport, ApiError> {
        Ok(runner.run_batch(self.job, &self.targets).await)
    }
}

#[derive(Clone)]
pub struct JobRunner {
    node: Arc<Node>,
    distributor: RequestDistributor,
    loss_source: OwnerLossSource,
    edit_router: EditRouter,
    maintainer: Arc<Maintainer>,
    scheduler: Arc<SnapshotScheduler>,
    limiter: Arc<RateLimiter>,
    /// For each kind of job, so that none waits for the large volumes of another.
    volume_permits: Arc<[Semaphore; 3]>,
    /// For finding the volume of a job by its name.
    lookup_permits: Arc<Semaphore>,
}

impl JobRunner {
    pub(super) fn new(
        cluster: &Cluster,
        edit_router: EditRouter,
        maintainer: Arc<Maintainer>,
        scheduler: Arc<SnapshotScheduler>,
        limiter: Arc<RateLimiter>,
    ) -> Self {
        let (node, distributor) = (cluster.node.clone(), RequestDistributor::new(cluster));
        let volume_permits = Arc::new([MAX_CONCURRENT_VOLUMES; 3].map(Semaphore::new));
        let lookup_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_LOOKUPS));
        Self {
            loss_source: OwnerLossSource {
                node: node.clone(),
                volume_router: cluster.router.clone(),
            },
            node,
            distributor,
            edit_router,
            maintainer,
            scheduler,
            limiter,
            volume_permits,
            lookup_permits,
        }
    }

    /// Compacts and collects now.
    pub async fn run_gc(
        &self,
        request: GcRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<GcReport, ApiError> {
        let mode = if request.dry_run { CollectionMode::DryRun } else { CollectionMode::Apply };
        let volume = request.volume.as_deref();
        let JobReport { gc: mut report, estimates, .. } =
            self.run_job(Job::Collect(mode), volume, report_progress).await?;
        estimates.into_values().for_each(|estimate| report += estimate);
        if volume.is_none() && !request.dry_run {
            report.problems.extend(sweep_logs(&self.node).await?);
        }
        report.problems.sort_unstable();
        report.problems.dedup();
        Ok(report)
    }

    pub async fn run_check(
        &self,
        request: CheckRequest,
        report_progress: ReportProgress<'_>,
    ) -> Result<CheckReport, ApiError> {
        let CheckRequest { volume, verify_data } = request;
        let job = Job::Check { verify_data, is_incremental: volume.is_none() };
        let mut report = self.run_job(job, volume.as_deref(), report_progress).await?;
        // Only a full check names the forks that have inherited the damage.
        if volume.is_none() && !report.check.problems.is_empty() {
            let job = Job::Check { verify_data, is_incremental: false };
            let (targets, mut second_report) =
                (report.take_suspect_targets(), JobReport::default());
            second_report.target_count = report.target_count;
            self.distribute_job(job, &targets, &mut second_report, report_progress).await?;
            report.check.problems = second_report.check.problems;
        }
        let JobReport { mut check, logs, log_volumes, .. } = report;
        let check_log = |log| {
            let volumes = log_volumes.range((log, VolumeId(0))..=(log, VolumeId(u64::MAX)));
            let volumes: BTreeSet<_> = volumes.map(|&(_, id)| id).collect();
            let selected_name = volume.as_ref().filter(|_| !volumes.is_empty());
            async move {
                let mut problems = self.maintainer.check_log(log, &volumes, verify_data).await;
                problems.retain(|Problem { volume, .. }| {
                    selected_name.is_none_or(|name| volume == name)
                        || volume.parse().is_ok_and(|id| volumes.contains(&id))
                });
                problems
            }
        };
        let checks = stream::iter(logs).map(check_log).buffered(MAX_CONCURRENT_LOG_CHECKS);
        check.problems.extend(checks.concat().await);
        Ok(check)
    }

    /// Takes all scheduled snapshots that are due, without waiting for the background scan.
    /// `request_age` is an upper bound on the time since the call's first attempt was sent.
    pub async fn run_schedules(
        &self,
        request_age: Duration,
        report_progress: ReportProgress<'_>,
    ) -> Result<ScheduleReport, ApiError> {
        let start = RequestStart::new(&self.node.runtime, request_age);
        let JobReport { mut schedule, mut snapshot_losses, .. } =
            self.run_job(Job::RunSchedule, None, report_progress).await?;
        if !snapshot_losses.is_empty() {
            let start = start.add_clock_stops(&self.loss_source).await?;
            let max_request_age = start.get_max_age(self.node.runtime.now());
            snapshot_losses.retain(|(_, loss)| !loss.is_older_than(max_request_age));
        }
        let checks =
            stream::iter(snapshot_losses).map(|(name, _)| self.find_loss_problem(start, name));
        let problems: Vec<_> = checks.buffered(MAX_CONCURRENT_LOOKUPS).collect().await;
        schedule.problems.extend(problems.into_iter().flatten());
        Ok(schedule)
    }

    /// Returns a problem unless the last loss of `volume` certainly precedes `start`.
    async fn find_loss_problem(&self, start: RequestStart, volume: String) -> Option<Problem> {
        if let Ok(manifest) = find_volume(&self.maintainer.store, &volume).await
            && let Ok(true) =
                start.follows_last_loss(&self.node.runtime, &self.loss_source, &manifest).await
        {
            return None;
        }
        let message = "its scheduled snapshot was taken, but may lack unflushed writes that a \
                       failover during or shortly before this request has lost";
        Some(Problem { volume, message: message.to_owned(), is_unverified: false })
    }

    async fn run_job(
        &self,
        job: Job,
        name: Option<&str>,
        report_progress: ReportProgress<'_>,
    ) -> Result<JobReport, ApiError> {
        let mut report = JobReport::default();
        let targets = match name {
            Some(name) => {
                let permit = self.lookup_permits.acquire().await;
                let lookup = find_volume(&self.maintainer.store, name);
                let volume = self
                    .node
                    .runtime
                    .hold_until_timeout(permit, LOOKUP_SLOT_TIMEOUT, lookup)
                    .await?
                    .id;
                vec![Target::new(volume, Some(name.to_owned()))]
            }
            None => {
                let entries = list_complete_index(&self.maintainer.store).await?;
                entries.into_iter().map(|it| Target::new(it.volume, Some(it.name))).collect()
            }
        };
        self.distribute_job(job, &targets, &mut report, report_progress).await?;
        report.gc.volume_count = targets.len() as u64;
        let names: BTreeMap<_, _> =
            targets.iter().map(|target| (target.volume, target.name.clone())).collect();
        report.targets = targets;
        let mut pending = BTreeSet::new();
        if name.is_none() && !matches!(job, Job::RunSchedule) {
            // Only a check reads every tombstone, to find the empty volumes that the index lacks. A
            // collection reads some, to end the drafts whose creators stored no index entry.
            let read_count = AtomicUsize::new(0);
            let should_read_manifest = |id| {
                !names.contains_key(&id)
                    && (matches!(job, Job::Check { .. })
                        || read_count.fetch_add(1, Ordering::Relaxed) < MAX_SWEPT_MANIFEST_COUNT)
            };
            pending = sweep_volumes(&self.maintainer.store, &should_read_manifest).await?;
            pending.retain(|volume| !names.contains_key(volume));
        }
        // In rounds, so that no volume has two collectors at once, which would both count its garbage.
        let mut affected_volumes = AffectedVolumes::default();
        loop {
            pending.extend(affected_volumes.merge(std::mem::take(&mut report.affected_volumes)));
            if pending.is_empty() {
                return Ok(report);
            }
            let create_target = |volume| {
                affected_volumes.create_target(volume, names.get(&volume).cloned().flatten())
            };
            let targets: Vec<_> =
                std::mem::take(&mut pending).into_iter().map(create_target).collect();
            self.distribute_job(job, &targets, &mut report, report_progress).await?;
            report.targets.extend(targets);
        }
    }

    /// Adds to `report`. The progress continues from the targets that it already counts.
    async fn distribute_job(
        &self,
        job: Job,
        targets: &[Target],
        report: &mut JobReport,
        report_progress: ReportProgress<'_>,
    ) -> Result<(), ApiError> {
        let total_volume_count = report.target_count + targets.len() as u64;
        let mut consume = |batch_report| {
            report.merge(batch_report);
            report_progress(Progress {
                completed_volume_count: report.target_count,
                total_volume_count,
            });
        };
        consume(JobReport::default());
        // Volumes with similar names often have similar sizes, so they go to different batches.
        let batch_count = targets.len().div_ceil(MAX_VOLUMES_PER_BATCH).max(MIN_BATCH_COUNT);
        let batches: Vec<_> = (0..batch_count.min(targets.len()))
            .map(|first| targets[first..].iter().step_by(batch_count).cloned().collect())
            .map(|targets| RunJob { job, targets })
            .collect();
        self.distributor
            .distribute_requests(self, batches.into_iter(), CONCURRENT_BATCHES_PER_MEMBER, consume)
            .await
    }

    async fn run_batch(&self, job: Job, targets: &[Target]) -> JobReport {
        // One task per volume, so that the tasks of checkpoints are polled between them.
        let tasks = targets.iter().cloned().map(|target| {
            let runner = self.clone();
            self.node
                .runtime
                .spawn_background(async move { runner.run_volume_job(job, &target).await })
        });
        let mut report = JobReport::default();
        join_all(tasks).await.into_iter().for_each(|other| report.merge(other));
        report
    }

    async fn run_volume_job(&self, job: Job, target: &Target) -> JobReport {
        let Self { maintainer, edit_router, limiter, .. } = self;
        let [collections, checks, schedules] = &*self.volume_permits;
        let permits = match job {
            Job::Collect(_) => collections,
            Job::Check { .. } => checks,
            Job::RunSchedule => schedules,
        };
        let _permit = permits.acquire().await;
        limiter.acquire_tokens(job.estimate_request_count()).await;
        let mut report = JobReport { target_count: 1, ..JobReport::default() };
        let request_count = match job {
            Job::Collect(mode) => {
                let mut collection = Collection::default();
                let result =
                    maintainer.collect_volume(edit_router, target, mode, &mut collection).await;
                match mode {
                    CollectionMode::Apply => report.gc = collection.report,
                    CollectionMode::DryRun => {
                        report.estimates.insert(target.volume, collection.report);
                    }
                }
                report.affected_volumes = collection.affected_volumes;
                report
                    .gc
                    .problems
                    .extend(result.err().map(|error| describe_problem(target, error.into())));
                collection.request_count
            }
            Job::Check { verify_data, is_incremental } => {
                let (volume, name) = (target.volume, target.name.as_deref());
                let check = match is_incremental {
                    true => maintainer.check_volume_incrementally(volume, name, verify_data).await,
                    false => maintainer.check_volume(volume, name, verify_data).await,
                };
                if check.report.problems.is_empty() {
                    report.intact_volumes.insert(volume, check.parent);
                }
                report.log_volumes = check.logs.iter().map(|&log| (log, volume)).collect();
                (report.check, report.logs) = (check.report, check.logs);
                // Its GETs of maps and blocks were charged as they were sent.
                0
            }
            Job::RunSchedule => {
                report.schedule.volume_count = 1;
                // A volume that has been deleted meanwhile needs no snapshot.
                if let Err(error) = self.run_stored_schedule(target, &mut report).await
                    && error.code != ErrorCode::NotFound
                {
                    report.schedule.problems.push(describe_problem(target, error));
                }
                0
            }
        };
        limiter.add_cost(request_count.saturating_sub(job.estimate_request_count()));
        report
    }

    async fn run_stored_schedule(
        &self,
        target: &Target,
        report: &mut JobReport,
    ) -> Result<(), ApiError> {
        let (store, key) = (&self.maintainer.store, get_manifest_key(target.volume));
        let Some(mut manifest) = read_unverified_record::<Manifest>(store, &key).await? else {
            // This fails if the manifest was lost. Otherwise the volume is too new for a snapshot.
            let entry = IndexEntry { name: format_target_name(target), volume: target.volume };
            return Ok(read_listed_manifest(store, &entry).await.map(drop)?);
        };
        let version = KnownVersion::read_version(store, &manifest).await?;
        if version.is_none() {
            manifest = read_manifest(store, target.volume).await?;
        }
        let edit = self.scheduler.plan_schedule(&manifest).await;
        let next = edit.zip(manifest.last_collection).and_then(|(edit, record)| {
            self.scheduler.plan_unchanged_commit(&manifest, Some(&edit), record)
        });
        let is_created = if let Some((next, version)) = next.zip(version)
            && let has_new_snapshot = next.last_snapshot_id != manifest.last_snapshot_id
            && self.scheduler.commit_unchanged(&manifest, next, version).await?.is_some()
        {
            has_new_snapshot
        } else {
            self.scheduler.run_schedule(manifest.clone()).await?
        };
        report.schedule.created_snapshot_count = is_created.into();
        // The snapshot of this period can also come from the background scan, after the first read.
        if (is_created || self.scheduler.has_work(&manifest))
            && (manifest.attachment.is_some()
                || manifest.owner.is_some()
                || manifest.last_write_loss.get_id() != WriteLossId::None)
        {
            manifest = read_manifest(store, target.volume).await?;
        }
        let unix_time = self.node.runtime.get_unix_time();
        let loss = find_scheduled_snapshot_loss(&manifest, unix_time);
        report.snapshot_losses.extend(loss.map(|loss| (format_target_name(target), loss)));
        Ok(())
    }
}
