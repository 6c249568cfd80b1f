//! Scheduled snapshots, and their protection from a wall clock that jumps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::ApiError;
use snapdisk_catalog::schedule::ScheduleState;
use snapdisk_catalog::{Edit, Router};
use snapdisk_cluster::{Cluster, Node, SettingsManager, VolumeTasks};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{CollectionRecord, Manifest, Schedule, VolumeState};
use snapdisk_format::{Feature, VolumeId};
use snapdisk_records::{KnownVersion, ManifestCommit, ObjectError, Versioned};
use snapdisk_runtime::Instant;

use super::retention::RetentionReader;
use super::timing::{MAX_CLOCK_STEP, ScheduleTiming};
use crate::edit_router::EditRouter;

const MAX_CONCURRENT_OWNED_SCHEDULES: usize = 4;
pub(super) const SCHEDULE_SLOT_TIMEOUT: Duration = Duration::from_secs(5);
const EXPIRY_SUSPENSION: Duration = Duration::from_secs(24 * 3600);

/// The expired snapshots that free no space are dropped together once there are this many.
const MAX_EXPIRY_BATCH_SIZE: usize = 64;

/// Expired snapshots count against the limit of snapshots, so they may use only 1% of it.
pub(super) fn compute_garbage_digest(node: &Node, manifest: &Manifest) -> u64 {
    let batch_size = MAX_EXPIRY_BATCH_SIZE.min(node.engine_config.max_snapshot_count / 100);
    manifest.compute_garbage_digest(batch_size)
}

/// Compares the wall clock with the monotonic clock. A clock that kept jumping to new periods
/// would otherwise replace a volume's history, one snapshot for each jump.
struct ClockMonitor {
    last_instant: Instant,
    last_unix_time: Duration,
    trusted_from: Instant,
}

impl ClockMonitor {
    pub fn new(now: Instant, unix_time: Duration) -> Self {
        Self { last_instant: now, last_unix_time: unix_time, trusted_from: now }
    }

    /// Returns whether snapshots may expire by this reading.
    fn check_reading(&mut self, now: Instant, unix_time: Duration) -> bool {
        let step = unix_time.abs_diff(self.last_unix_time + (now - self.last_instant));
        if step > MAX_CLOCK_STEP {
            tracing::warn!(
                ?step,
                "the wall clock has jumped; no snapshot expires for {EXPIRY_SUSPENSION:?}"
            );
            self.trusted_from = now + EXPIRY_SUSPENSION;
        }
        (self.last_instant, self.last_unix_time) = (now, unix_time);
        now >= self.trusted_from
    }
}

pub(super) struct SnapshotScheduler {
    node: Arc<Node>,
    settings: Arc<SettingsManager>,
    retention: RetentionReader,
    edit_router: EditRouter,
    owned_scan_interval: Duration,
    clock: Mutex<ClockMonitor>,
    /// The owned volumes whose scheduled snapshot was overdue at the last scan.
    overdue_volumes: Mutex<BTreeSet<VolumeId>>,
    /// The volumes whose scheduled snapshot was overdue at the last read of their manifest.
    overdue_scanned_volumes: Mutex<BTreeSet<VolumeId>>,
}

impl SnapshotScheduler {
    pub fn new(cluster: &Cluster, edit_router: EditRouter, owned_scan_interval: Duration) -> Self {
        let runtime = &cluster.node.runtime;
        Self {
            node: cluster.node.clone(),
            settings: cluster.settings.clone(),
            retention: RetentionReader::new(runtime.clone(), cluster.settings.clone()),
            edit_router,
            owned_scan_interval,
            clock: Mutex::new(ClockMonitor::new(runtime.now(), runtime.get_unix_time())),
            overdue_volumes: Mutex::default(),
            overdue_scanned_volumes: Mutex::default(),
        }
    }

    pub fn count_overdue_volumes(&self) -> usize {
        self.list_overdue_scanned_volumes().union(&self.overdue_volumes.lock()).count()
    }

    pub fn list_overdue_scanned_volumes(&self) -> BTreeSet<VolumeId> {
        self.overdue_scanned_volumes.lock().clone()
    }

    pub fn retain_scanned_volumes(&self, is_kept: impl Fn(VolumeId) -> bool) {
        self.overdue_scanned_volumes.lock().retain(|&volume| is_kept(volume));
    }

    /// `manifest` is `None` if it is damaged, which the volume's collection reports.
    pub fn record_scanned_schedule(&self, volume: VolumeId, manifest: Option<&Manifest>) {
        let overdue = manifest.filter(|manifest| self.is_snapshot_overdue(manifest));
        let scanned = &mut self.overdue_scanned_volumes.lock();
        if let Some(manifest) = overdue {
            tracing::warn!(volume = manifest.name, "a scheduled snapshot is overdue");
            scanned.insert(volume);
        } else {
            scanned.remove(&volume);
        }
    }

    pub fn read_timing(&self) -> ScheduleTiming {
        ScheduleTiming {
            cluster_schedule: self.settings.get_cluster_schedule(),
            instant: self.node.runtime.now(),
            unix_time: self.node.runtime.get_unix_time(),
        }
    }

    /// Returns `None` if the cluster's schedule is off.
    pub fn get_cluster_interval(&self) -> Option<Duration> {
        let interval_seconds = self.settings.get_cluster_schedule().interval_seconds;
        (interval_seconds > 0).then(|| Duration::from_secs(interval_seconds))
    }

    /// Independent of the collections, since a compaction may take many snapshot intervals.
    pub async fn run_owned_schedules(self: &Arc<Self>) {
        let mut tasks = VolumeTasks::new(
            &self.node.runtime,
            MAX_CONCURRENT_OWNED_SCHEDULES,
            SCHEDULE_SLOT_TIMEOUT,
        );
        loop {
            self.node.runtime.sleep(self.owned_scan_interval).await;
            let mut overdue = BTreeSet::new();
            for volume in self.node.get_engine().await.list_volumes() {
                let (id, manifest) = (volume.get_id(), volume.get_manifest());
                if self.has_work(&manifest) {
                    overdue.extend(self.is_snapshot_overdue(&manifest).then_some(id));
                    tasks.start_task(id, self.clone().run_background_schedule(manifest)).await;
                }
            }
            *self.overdue_volumes.lock() = overdue;
        }
    }

    async fn run_background_schedule(self: Arc<Self>, manifest: Arc<Versioned<Manifest>>) {
        if let Err(error) = self.run_schedule((*manifest).clone()).await
            && !error.is_retryable()
        {
            tracing::warn!(volume = manifest.name, %error, "cannot take a scheduled snapshot");
        }
    }

    fn is_snapshot_overdue(&self, manifest: &Manifest) -> bool {
        let ScheduleTiming { cluster_schedule, unix_time, .. } = self.read_timing();
        self.has_work(manifest)
            && ScheduleState::new(manifest, cluster_schedule, unix_time.as_secs())
                .is_some_and(|state| state.is_snapshot_overdue())
    }

    /// Reports whether a snapshot is due or may expire.
    pub fn has_work(&self, manifest: &Manifest) -> bool {
        self.plan_unconfirmed_edit(manifest, self.read_timing()).is_some()
    }

    /// Returns the edit that brings the volume's scheduled snapshots up to date, if one is needed.
    pub async fn plan_schedule(&self, manifest: &Manifest) -> Option<Edit> {
        self.plan_confirmed_edit(manifest, self.read_timing(), false).await
    }

    /// Like [`Self::plan_schedule`] for a `timing` that has just been read. It takes longer, and saves a request.
    pub async fn plan_visit(&self, manifest: &Manifest, timing: ScheduleTiming) -> Option<Edit> {
        self.plan_confirmed_edit(manifest, timing, true).await
    }

    async fn plan_confirmed_edit(
        &self,
        manifest: &Manifest,
        timing: ScheduleTiming,
        may_wait: bool,
    ) -> Option<Edit> {
        let mut edit = self.plan_unconfirmed_edit(manifest, timing)?;
        if let Edit::RunSchedule { cluster_schedule, is_expiry_enabled, .. } = &mut edit {
            if manifest.schedule.is_some() {
                // The volume may return to the cluster's schedule before the commit.
                *cluster_schedule = Schedule { interval_seconds: 0, ..*cluster_schedule };
            } else if *is_expiry_enabled {
                if may_wait {
                    self.retention.wait_for_periodic_read(timing.instant).await;
                }
                *is_expiry_enabled =
                    self.retention.confirm_schedule(*cluster_schedule, timing.instant).await;
            }
        }
        Some(edit)
    }

    fn plan_unconfirmed_edit(&self, manifest: &Manifest, timing: ScheduleTiming) -> Option<Edit> {
        let ScheduleTiming { cluster_schedule, instant, unix_time } = timing;
        let is_expiry_enabled = self.clock.lock().check_reading(instant, unix_time)
            && (manifest.schedule.is_some() || self.settings.is_cluster_retention_confirmed());
        let unix_seconds = unix_time.as_secs();
        let state = ScheduleState::new(manifest, cluster_schedule, unix_seconds)?;
        let store_unix_seconds = self.node.store.get_response_date(&get_manifest_key(manifest.id));
        let has_work = state.is_snapshot_due()
            || (is_expiry_enabled && !state.list_expired_snapshots(store_unix_seconds).is_empty());
        (has_work && manifest.state == VolumeState::Ready).then_some(Edit::RunSchedule {
            cluster_schedule,
            unix_seconds,
            store_unix_seconds,
            is_expiry_enabled,
        })
    }

    /// Returns the successor of `manifest` with `edit` and `record`, if the volume is ownerless and
    /// neither manifest differs from the collected one in a root.
    pub fn plan_unchanged_commit(
        &self,
        manifest: &Manifest,
        edit: Option<&Edit>,
        record: CollectionRecord,
    ) -> Option<Manifest> {
        let Node { runtime, store, engine_config, .. } = &*self.node;
        let mut next = manifest.clone();
        if let Some(edit) = edit {
            edit.apply_with_limit(runtime, &mut next, engine_config.max_snapshot_count).ok()?;
        }
        if store.is_feature_active(Feature::MaintenanceRecords) {
            next.last_collection = Some(record);
        }
        let is_unchanged = |it: &Manifest| compute_garbage_digest(&self.node, it) == record.digest;
        (manifest.owner.is_none()
            && manifest.attachment.is_none()
            && next != *manifest
            && is_unchanged(manifest)
            && is_unchanged(&next))
        .then_some(next)
    }

    /// Stores a result of [`Self::plan_unchanged_commit`]. See [`KnownVersion::swap_manifest`].
    pub async fn commit_unchanged(
        &self,
        manifest: &Versioned<Manifest>,
        next: Manifest,
        version: KnownVersion,
    ) -> Result<Option<KnownVersion>, ObjectError> {
        let (runtime, store) = (&self.node.runtime, self.edit_router.get_store());
        let has_new_snapshot = next.last_snapshot_id != manifest.last_snapshot_id;
        let commit =
            ManifestCommit::prepare(manifest, next, runtime.random_u64(), Committer::NonOwner)?;
        let version = version.swap_manifest(store, &commit).await?;
        if version.is_some() && has_new_snapshot {
            runtime.mark_coverage("unchanged_volume_snapshotted");
            runtime.record_event(&crate::events::SCHEDULED_SNAPSHOT_CREATED);
            self.record_scanned_schedule(manifest.id, None);
        }
        Ok(version)
    }

    /// Returns whether a snapshot was created.
    pub async fn run_schedule(&self, manifest: Versioned<Manifest>) -> Result<bool, ApiError> {
        let Some(edit) = self.plan_schedule(&manifest).await else { return Ok(false) };
        let is_created = self.edit_router.edit_volume(manifest, edit).await?.is_some();
        if is_created {
            self.node.runtime.record_event(&crate::events::SCHEDULED_SNAPSHOT_CREATED);
        }
        Ok(is_created)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_suspends_expiry_until_the_clock_has_been_steady() {
        let hours = |count: u64| Duration::from_secs(count * 3600);
        let mut monitor = ClockMonitor::new(Instant(hours(0)), hours(1000));
        let mut check =
            |elapsed, unix_time| monitor.check_reading(Instant(hours(elapsed)), hours(unix_time));
        assert!(check(1, 1001));
        assert!(!check(2, 5000));
        assert!(!check(20, 1020));
        assert!(!check(43, 1043));
        assert!(check(44, 1044));
    }
}
