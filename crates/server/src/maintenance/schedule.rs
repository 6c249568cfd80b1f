//! Scheduled snapshots, and their protection from a wall clock that jumps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_api::ApiError;
use snapdisk_catalog::schedule::ScheduleState;
use snapdisk_catalog::{Edit, Router};
use snapdisk_cluster::{Cluster, Node, SettingsManager, VolumeTasks};
use snapdisk_format::VolumeId;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_records::Versioned;
use snapdisk_runtime::Instant;

use crate::edit_router::EditRouter;

const MAX_CONCURRENT_OWNED_SCHEDULES: usize = 4;
pub(super) const SCHEDULE_SLOT_TIMEOUT: Duration = Duration::from_secs(5);
/// A smaller step of the wall clock is an ordinary correction.
const MAX_CLOCK_STEP: Duration = Duration::from_secs(60);
const EXPIRY_SUSPENSION: Duration = Duration::from_secs(24 * 3600);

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
    edit_router: EditRouter,
    owned_scan_interval: Duration,
    clock: Mutex<ClockMonitor>,
    /// The owned volumes whose scheduled snapshot was overdue at the last scan.
    overdue_volumes: Mutex<BTreeSet<VolumeId>>,
}

impl SnapshotScheduler {
    pub fn new(cluster: &Cluster, edit_router: EditRouter, owned_scan_interval: Duration) -> Self {
        let runtime = &cluster.node.runtime;
        Self {
            node: cluster.node.clone(),
            settings: cluster.settings.clone(),
            edit_router,
            owned_scan_interval,
            clock: Mutex::new(ClockMonitor::new(runtime.now(), runtime.get_unix_time())),
            overdue_volumes: Mutex::default(),
        }
    }

    pub fn list_overdue_volumes(&self) -> BTreeSet<VolumeId> {
        self.overdue_volumes.lock().clone()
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
                if self.plan_schedule(&manifest).is_some() {
                    overdue.extend(self.is_snapshot_overdue(&manifest).then_some(id));
                    tasks.start_task(id, self.clone().run_background_schedule(manifest)).await;
                }
            }
            *self.overdue_volumes.lock() = overdue;
        }
    }

    pub async fn run_background_schedule(self: Arc<Self>, manifest: Arc<Versioned<Manifest>>) {
        if let Err(error) = self.run_schedule((*manifest).clone()).await
            && !error.is_retryable()
        {
            tracing::warn!(volume = manifest.name, %error, "cannot take a scheduled snapshot");
        }
    }

    pub fn is_snapshot_overdue(&self, manifest: &Manifest) -> bool {
        let Some(Edit::RunSchedule { cluster_schedule, unix_seconds, .. }) =
            self.plan_schedule(manifest)
        else {
            return false;
        };
        ScheduleState::new(manifest, cluster_schedule, unix_seconds)
            .is_some_and(|state| state.is_snapshot_overdue())
    }

    /// Returns the edit that brings the volume's scheduled snapshots up to date, if one is needed.
    pub fn plan_schedule(&self, manifest: &Manifest) -> Option<Edit> {
        let unix_time = self.node.runtime.get_unix_time();
        let is_expiry_enabled = self.clock.lock().check_reading(self.node.runtime.now(), unix_time)
            && (manifest.schedule.is_some() || self.settings.is_cluster_retention_confirmed());
        let (cluster_schedule, unix_seconds) =
            (self.settings.get_cluster_schedule(), unix_time.as_secs());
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

    /// Returns whether a snapshot was created.
    pub async fn run_schedule(&self, manifest: Versioned<Manifest>) -> Result<bool, ApiError> {
        let Some(edit) = self.plan_schedule(&manifest) else { return Ok(false) };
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
