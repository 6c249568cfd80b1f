//! The periodic listing of the index, which finds this server's share of the volumes, and the sweep
//! of the store that follows it.
//!
//! A volume's owner maintains it. The [`Assignment`] selects the member that maintains an ownerless
//! volume, and that finds an owner for a volume that needs one. The pause between two listings grows
//! with the index, so the rate of a server's LIST requests does not.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_cluster::{Cluster, Membership, Node, Placer};
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, VOLUMES_PREFIX, get_index_prefix};
use snapdisk_format::keys::{ENTRY_COPIES_PREFIX, LOGS_PREFIX};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Feature, VolumeId};
use snapdisk_maintenance::Target;
use snapdisk_records::ObjectError;
use snapdisk_runtime::RateLimiter;
use snapdisk_store::ListedObject;

use super::assignment::Assignment;
use super::collector::BackgroundCollector;
use super::config::MaintenanceConfig;
use super::schedule::SnapshotScheduler;
use super::sweep::{find_logs, find_volumes, sweep_log};
use super::visit_queue::VisitQueue;
use super::visitor::VolumeVisitor;

/// Each multiple of this many indexed volumes adds one scan interval to the pause between listings.
const VOLUMES_PER_SCAN_INTERVAL: usize = 1000;
/// Replaces [`VOLUMES_PER_SCAN_INTERVAL`] after a member has left, whose share has no server.
const VOLUMES_PER_SCAN_INTERVAL_AFTER_DEPARTURE: usize = 4000;
/// Each multiple of this many indexed volumes adds one page to the sweep of the volumes' objects.
const VOLUMES_PER_SWEPT_PAGE: usize = 16_000;
/// The volumes that are visited after each listing although no change of them was reported.
const AUDITED_VOLUME_COUNT: usize = 4;

pub(super) struct IndexScanner {
    node: Arc<Node>,
    membership: Arc<Membership>,
    placer: Arc<Placer>,
    scheduler: Arc<SnapshotScheduler>,
    collector: Arc<BackgroundCollector>,
    visitor: Arc<VolumeVisitor>,
    visits: Arc<VisitQueue>,
    scan_interval: Duration,
    /// The visits of [`super::visit_queue::VisitCause::Timer`] share it.
    pub scan_limiter: Arc<RateLimiter>,
}

impl IndexScanner {
    pub fn new(
        cluster: &Cluster,
        scheduler: Arc<SnapshotScheduler>,
        collector: Arc<BackgroundCollector>,
        visitor: Arc<VolumeVisitor>,
        visits: Arc<VisitQueue>,
        config: &MaintenanceConfig,
    ) -> Self {
        let (runtime, rate) = (cluster.node.runtime.clone(), config.idle_requests_per_second / 2.0);
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            placer: cluster.placer.clone(),
            scheduler,
            collector,
            visitor,
            visits,
            scan_interval: config.scan_interval,
            scan_limiter: Arc::new(RateLimiter::new(runtime, rate)),
        }
    }

    pub async fn scan_ownerless_volumes(&self) {
        let runtime = &self.node.runtime;
        // Each server starts its sweeps elsewhere.
        let mut cursors = [VOLUMES_PREFIX, LOGS_PREFIX, ENTRY_COPIES_PREFIX]
            .map(|prefix| Some(format!("{prefix}{}", VolumeId(runtime.random_u64()))));
        let (mut volume_count, mut audit_cursor) = (0, VolumeId(0));
        let mut members = self.membership.get_members();
        loop {
            self.wait_for_next_listing(volume_count, &members).await;
            (volume_count, members) = (0, self.membership.get_members());
            let scan = async {
                let indexed = self.scan_index().await?;
                volume_count = indexed.len();
                audit_cursor = self.visits.schedule_next_visits(audit_cursor, AUDITED_VOLUME_COUNT);
                self.audit_schedules(&indexed).await;
                self.sweep_pages(&indexed, &mut cursors).await
            };
            if let Err(error) = scan.await {
                tracing::warn!(%error, "the maintenance scan failed");
            }
        }
    }

    /// The last listing has found `volume_count` volumes, and has divided them among `members`.
    async fn wait_for_next_listing(&self, volume_count: usize, members: &[Incarnation]) {
        for interval_count in 1.. {
            self.node.runtime.sleep(self.scan_interval).await;
            let current = self.membership.get_members();
            let has_left = |member: &Incarnation| {
                current.binary_search_by_key(&member.log, |it| it.log).is_err()
            };
            let volumes_per_interval = match members.iter().any(has_left) {
                true => VOLUMES_PER_SCAN_INTERVAL_AFTER_DEPARTURE,
                false => VOLUMES_PER_SCAN_INTERVAL,
            };
            // Only a listing finds a volume that has never had an owner or an edit.
            let has_period_elapsed = (self.scheduler.get_cluster_interval())
                .is_some_and(|interval| self.scan_interval * interval_count >= interval);
            if interval_count as usize > volume_count / volumes_per_interval
                || has_period_elapsed
                || !self.node.store.is_feature_active(Feature::ChangeReports)
            {
                return;
            }
        }
    }

    /// Makes all visits due whenever the times of the scheduled snapshots have changed.
    pub async fn watch_schedule(&self) {
        let mut previous = self.scheduler.read_timing();
        loop {
            self.node.runtime.sleep(self.scan_interval).await;
            let timing = self.scheduler.read_timing();
            if timing.differs_from(&previous) {
                self.visits.schedule_next_visits(VolumeId(0), usize::MAX);
                previous = timing;
            }
        }
    }

    /// Updates this server's share of the volumes. Returns all indexed volumes in ascending order.
    async fn scan_index(&self) -> Result<Vec<VolumeId>, ObjectError> {
        let (mut indexed, mut assigned) = (Vec::new(), Vec::new());
        let mut assignment = Assignment::new(&self.node, &self.membership, &self.placer);
        for shard in 0..SHARD_COUNT {
            let mut cursor = None;
            loop {
                let objects = self.list_next_page(&get_index_prefix(shard), &mut cursor).await?;
                for entry in objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key))
                {
                    indexed.push(entry.volume);
                    if assignment.is_assigned(entry.volume).await {
                        assigned.push(entry.volume);
                        self.visits.add_listed_volume(entry);
                    }
                }
                if cursor.is_none() {
                    break;
                }
            }
        }
        indexed.sort_unstable();
        assigned.sort_unstable();
        self.visits.retain_volumes(|id| assigned.binary_search(&id).is_ok());
        let is_indexed = |id| indexed.binary_search(&id).is_ok();
        self.collector.retain_collection_times(is_indexed);
        self.scheduler.retain_scanned_volumes(is_indexed);
        Ok(indexed)
    }

    /// Reads one random volume of the other members' shares, and those that were overdue. So a
    /// share that nobody maintains is reported too.
    async fn audit_schedules(&self, indexed: &[VolumeId]) {
        let mut volumes = self.scheduler.list_overdue_scanned_volumes();
        let sample_index = self.node.runtime.random_u64().checked_rem(indexed.len() as u64);
        volumes.extend(sample_index.map(|index| indexed[index as usize]));
        for volume in volumes {
            if !self.visits.contains_volume(volume) {
                self.scan_limiter.acquire_tokens(1).await;
                // The member that maintains the volume reports an error.
                drop(self.visitor.scan_manifest(volume).await);
            }
        }
    }

    /// Continues the sweeps of all volumes' and all logs' objects.
    async fn sweep_pages(
        &self,
        indexed: &[VolumeId],
        [volume_cursor, log_cursor, copy_cursor]: &mut [Option<String>; 3],
    ) -> Result<(), ObjectError> {
        for _ in 0..=indexed.len() / VOLUMES_PER_SWEPT_PAGE {
            for volume in find_volumes(&self.list_next_page(VOLUMES_PREFIX, volume_cursor).await?) {
                if indexed.binary_search(&volume).is_err() {
                    self.collector.enqueue_target(Target::new(volume, None), false);
                }
            }
        }
        let mut objects = self.list_next_page(LOGS_PREFIX, log_cursor).await?;
        objects.extend(self.list_next_page(ENTRY_COPIES_PREFIX, copy_cursor).await?);
        for log in find_logs(&objects) {
            // The logs of members are reclaimed by their monitors.
            let members = self.membership.get_members();
            if !members.iter().any(|it| log == it.log || log == it.log.get_replicated_log()) {
                self.scan_limiter.acquire_tokens(4).await;
                if let Err(error) = sweep_log(&self.node, log).await {
                    tracing::warn!(%log, %error, "cannot collect a log");
                }
            }
        }
        Ok(())
    }

    /// Sets `cursor` to `None` after the last page.
    async fn list_next_page(
        &self,
        prefix: &str,
        cursor: &mut Option<String>,
    ) -> Result<Vec<ListedObject>, ObjectError> {
        self.scan_limiter.acquire_tokens(1).await;
        let page = self.node.store.list_page(prefix, cursor.as_deref()).await?;
        *cursor = page.objects.last().filter(|_| page.is_truncated).map(|last| last.key.clone());
        Ok(page.objects)
    }
}
