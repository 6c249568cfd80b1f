//! The volumes whose scheduled snapshot is overdue, for an alert.

use std::collections::BTreeSet;

use snapdisk_engine::catalog::Edit;
use snapdisk_engine::catalog::schedule::ScheduleState;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Manifest;

use crate::Server;

#[derive(Default)]
pub(super) struct OverdueVolumes {
    /// As of the last scan of this server's own volumes.
    pub owned: BTreeSet<VolumeId>,
    /// As of each one's last visit by the scan of the index.
    pub scanned: BTreeSet<VolumeId>,
}

impl Server {
    pub(crate) fn count_overdue_snapshots(&self) -> usize {
        let volumes = self.maintenance.overdue_volumes.lock();
        volumes.owned.union(&volumes.scanned).count()
    }

    pub(super) fn is_snapshot_overdue(&self, manifest: &Manifest) -> bool {
        let Some(Edit::RunSchedule { cluster_schedule, unix_seconds, .. }) =
            self.plan_schedule(manifest)
        else {
            return false;
        };
        ScheduleState::new(manifest, cluster_schedule, unix_seconds)
            .is_some_and(|state| state.is_snapshot_overdue())
    }

    /// `manifest` is `None` if it is damaged, which the volume's collection reports.
    pub(super) fn record_scanned_schedule(&self, volume: VolumeId, manifest: Option<&Manifest>) {
        let overdue = manifest.filter(|manifest| self.is_snapshot_overdue(manifest));
        let scanned = &mut self.maintenance.overdue_volumes.lock().scanned;
        if let Some(manifest) = overdue {
            tracing::warn!(volume = manifest.name, "a scheduled snapshot is overdue");
            scanned.insert(volume);
        } else {
            scanned.remove(&volume);
        }
    }
}
