//! The visit of one volume of this server's share: one read of its manifest, the work that this shows,
//! and the time of the next visit.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_catalog::has_recent_write_loss;
use snapdisk_cluster::{Cluster, Node, Placement, Placer, VolumeRouter, VolumeTasks};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{Feature, VolumeId};
use snapdisk_maintenance::Target;
use snapdisk_records::{
    KnownVersion, ObjectError, Versioned, read_manifest, read_unverified_record,
};
use snapdisk_runtime::RateLimiter;

use super::collector::BackgroundCollector;
use super::config::MaintenanceConfig;
use super::schedule::{SCHEDULE_SLOT_TIMEOUT, SnapshotScheduler};
use super::visit_queue::{TimerInputs, Visit, VisitCause, VisitQueue};

const MAX_CONCURRENT_VISITS: usize = 32;
/// For one manifest, or one page of the index. A later visit or listing repeats the read.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The verified read, the commit with its version record, and the copy of the snapshots.
const REQUESTS_PER_SCHEDULE_EDIT: u64 = 7;

pub(super) struct VolumeVisitor {
    node: Arc<Node>,
    placer: Arc<Placer>,
    volume_router: Arc<VolumeRouter>,
    scheduler: Arc<SnapshotScheduler>,
    collector: Arc<BackgroundCollector>,
    visits: Arc<VisitQueue>,
    config: MaintenanceConfig,
}

impl VolumeVisitor {
    pub fn new(
        cluster: &Cluster,
        scheduler: Arc<SnapshotScheduler>,
        collector: Arc<BackgroundCollector>,
        visits: Arc<VisitQueue>,
        config: &MaintenanceConfig,
    ) -> Self {
        Self {
            node: cluster.node.clone(),
            placer: cluster.placer.clone(),
            volume_router: cluster.router.clone(),
            scheduler,
            collector,
            visits,
            config: config.clone(),
        }
    }

    pub async fn run_visits(self: &Arc<Self>, cause: VisitCause, limiter: &Arc<RateLimiter>) {
        let mut tasks =
            VolumeTasks::new(&self.node.runtime, MAX_CONCURRENT_VISITS, SCHEDULE_SLOT_TIMEOUT);
        loop {
            let visit = self.visits.take_visit(cause).await;
            limiter.acquire_tokens(1).await;
            let (id, visitor, limiter) = (visit.entry.volume, self.clone(), limiter.clone());
            let run_visit = async move {
                let name = visit.entry.name.clone();
                if let Err(error) = visitor.visit_volume(visit, &limiter).await {
                    if !error.is_retryable() {
                        tracing::warn!(volume = name, %error, "cannot maintain a volume");
                    }
                    visitor.visits.schedule_visit(id, visitor.config.scan_interval);
                }
            };
            tasks.start_task(id, run_visit).await;
        }
    }

    /// The result may be a rolled-back version, so it only selects the work. It is `None` if the
    /// manifest is damaged: the collector reports that or, if the volume is deleted, replaces it.
    pub async fn scan_manifest(
        &self,
        id: VolumeId,
    ) -> Result<Option<Versioned<Manifest>>, ApiError> {
        let key = get_manifest_key(id);
        // The stalled reads of a shard in an outage must not use up the tasks of the visits.
        let read = read_unverified_record::<Manifest>(&self.node.store, &key);
        let result = self.node.runtime.timeout(READ_TIMEOUT, read).await.map_err(|timeout| {
            ApiError::new(ErrorCode::Unavailable, format!("the read of {key} {timeout}"))
        })?;
        let manifest = match result {
            Err(ObjectError::Corrupt { .. }) => None,
            result => result?,
        };
        self.scheduler.record_scanned_schedule(id, manifest.as_deref());
        Ok(manifest)
    }

    /// A volume for which this schedules no visit gets one after the next listing of the index.
    async fn visit_volume(&self, visit: Visit, limiter: &RateLimiter) -> Result<(), ApiError> {
        let id = visit.entry.volume;
        let Some(manifest) = self.scan_manifest(id).await? else {
            self.collector.enqueue_target(Target::new(id, Some(visit.entry.name)), true);
            return Ok(());
        };
        if let Some(owner) = &manifest.owner {
            if !self.placer.is_taking_volumes(owner).await {
                self.assign_owner(id).await;
            }
        } else if manifest.attachment.is_some() {
            // Only an owner measures the absence of a gateway.
            self.node.runtime.mark_coverage("ownerless_attachment_found");
            self.assign_owner(id).await;
        } else if manifest.state == VolumeState::Tombstone {
            // The server that deleted the volume collects it. A later listing shows if that has failed.
            self.visits.remove_volume(id);
            if visit.is_listed {
                self.collector.enqueue_if_due(&manifest);
            }
        } else if manifest.state == VolumeState::Creating {
            // A draft gets no timer, since it lacks the schedule that the volume will have.
            self.collector.enqueue_if_due(&manifest);
        } else {
            self.maintain_ownerless_volume(manifest, visit, limiter).await?;
        }
        Ok(())
    }

    async fn maintain_ownerless_volume(
        &self,
        manifest: Versioned<Manifest>,
        Visit { revision, mut known_version, .. }: Visit,
        limiter: &RateLimiter,
    ) -> Result<(), ApiError> {
        let (id, store) = (manifest.id, &self.node.store);
        let last_collection = self.collector.find_last_collection(&manifest);
        let timing = self.scheduler.read_timing();
        let edit = self.scheduler.plan_visit(&manifest, timing).await;
        // The record normally joins the next scheduled snapshot. Without one, it gets its own commit.
        let is_record_overdue = last_collection.is_some_and(|record| {
            manifest.last_collection != Some(record)
                && store.is_feature_active(Feature::MaintenanceRecords)
                && self.collector.get_record_age(record) >= self.config.max_visit_interval
        });
        let mut committed = None;
        if (edit.is_some() || is_record_overdue)
            && let Some(record) = last_collection
            && let Some(next) =
                self.scheduler.plan_unchanged_commit(&manifest, edit.as_ref(), record)
        {
            known_version.take_if(|known| !known.matches_manifest(&manifest));
            if known_version.is_none() {
                // The version record, and the copy of the snapshots.
                limiter.add_cost(2);
                known_version = KnownVersion::read_version(store, &manifest).await?;
            }
            if let Some(version) = known_version.take() {
                limiter.add_cost(3);
                known_version =
                    self.scheduler.commit_unchanged(&manifest, next.clone(), version).await?;
                committed = known_version.is_some().then_some(next);
            }
        }
        let mut delay = self.config.max_visit_interval;
        if edit.is_some() && committed.is_none() {
            limiter.add_cost(REQUESTS_PER_SCHEDULE_EDIT);
            self.scheduler.run_schedule(read_manifest(store, id).await?).await?;
            // The edit may have made garbage.
            delay = delay.min(self.config.scan_interval);
        } else if has_recent_write_loss(&manifest) {
            self.assign_owner(id).await;
        }
        // After the edit, so that one collection covers it too.
        let delays = [
            self.collector.enqueue_if_due(&manifest),
            timing.get_time_to_next_run(
                committed.as_ref().unwrap_or(&manifest),
                self.node.runtime.now(),
            ),
        ];
        self.visits.set_known_version(id, known_version);
        // Without reports, or with a loss that has to age, each listing has to be followed by a visit.
        if store.is_feature_active(Feature::ChangeReports) && !has_recent_write_loss(&manifest) {
            let delay = delays.into_iter().flatten().fold(delay, Duration::min);
            self.visits.set_timer(id, delay, TimerInputs { revision, timing });
        }
        Ok(())
    }

    async fn assign_owner(&self, volume: VolumeId) {
        let location = self.volume_router.locate_volume(volume, Placement::LightlyLoaded);
        match self.node.runtime.timeout(self.node.config.request_timeout, location).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) => tracing::warn!(%volume, %error, "cannot assign an owner to a volume"),
            Err(error) => tracing::warn!(%volume, %error, "cannot assign an owner to a volume"),
        }
    }
}
