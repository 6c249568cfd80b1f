//! The periodic listing of the index, which finds this server's share of the volumes, and the sweep
//! of the store that follows it.
//!
//! A volume's owner maintains it. The [`Assignment`] selects the member that maintains an ownerless
//! volume, and that finds an owner for a volume that needs one. The pause between two listings grows
//! with the index, so the rate of a server's LIST requests does not.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_catalog::ScheduleRevision;
use snapdisk_cluster::{Cluster, Membership, Node, Placer};
use snapdisk_format::catalog::{
    IndexEntry, SHARD_COUNT, VOLUMES_PREFIX, get_index_prefix, get_name_group,
};
use snapdisk_format::keys::{ENTRY_COPIES_PREFIX, LOGS_PREFIX};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Feature, VolumeId};
use snapdisk_maintenance::Target;
use snapdisk_records::ObjectError;
use snapdisk_runtime::{RateLimiter, Watch};
use snapdisk_store::{ListPage, ListedObject};

use super::assignment::Assignment;
use super::collector::BackgroundCollector;
use super::config::MaintenanceConfig;
use super::schedule::SnapshotScheduler;
use super::sweep::{find_logs, find_volumes, sweep_log};
use super::visit_queue::VisitQueue;
use super::visitor::{READ_TIMEOUT, VolumeVisitor};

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
    /// The result of the last listing, if that was complete and no sweep has followed it yet.
    unswept_index: Watch<Option<Vec<VolumeId>>>,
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
            unswept_index: Watch::default(),
            scan_limiter: Arc::new(RateLimiter::new(runtime, rate)),
        }
    }

    pub async fn scan_ownerless_volumes(&self) {
        let (mut volume_count, mut audit_cursor) = (0, VolumeId(0));
        let mut members = self.membership.get_members();
        loop {
            self.wait_for_next_listing(volume_count, &members).await;
            members = self.membership.get_members();
            // An incomplete listing is repeated after one interval.
            let indexed = self.scan_index().await;
            volume_count = indexed.as_ref().map_or(0, Vec::len);
            audit_cursor = self.visits.schedule_next_visits(audit_cursor, AUDITED_VOLUME_COUNT);
            self.unswept_index.update(|unswept| *unswept = indexed);
        }
    }

    /// Runs beside the listings, since any object that it reads can be unavailable for any time.
    pub async fn sweep_after_listings(&self) {
        // Each server starts its sweeps elsewhere.
        let mut cursors = [VOLUMES_PREFIX, LOGS_PREFIX, ENTRY_COPIES_PREFIX]
            .map(|prefix| Some(format!("{prefix}{}", VolumeId(self.node.runtime.random_u64()))));
        loop {
            let indexed = self.unswept_index.wait_for(Option::take).await;
            self.audit_schedules(&indexed).await;
            if let Err(error) = self.sweep_pages(&indexed, &mut cursors).await {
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

    /// Makes the visits due whose timers have an earlier schedule of the cluster, or an earlier clock.
    pub async fn watch_schedule(&self) {
        loop {
            self.node.runtime.sleep(self.scan_interval).await;
            self.visits.expire_outdated_timers(self.scheduler.read_timing());
        }
    }

    /// Updates this server's share of the volumes in each partition of the index that the store
    /// serves. Returns all indexed volumes in ascending order, or `None` if a partition has failed.
    async fn scan_index(&self) -> Option<Vec<VolumeId>> {
        let (mut indexed, mut assigned, mut failed_groups) = (Vec::new(), Vec::new(), Vec::new());
        let mut assignment = Assignment::new(&self.node, &self.membership, &self.placer);
        for group in 0..SHARD_COUNT {
            let (prefix, mut cursor) = (get_index_prefix(group), None);
            loop {
                let objects = match self.list_index_page(&prefix, &mut cursor).await {
                    Ok(objects) => objects,
                    Err(error) => {
                        tracing::warn!(prefix, %error, "the maintenance scan failed");
                        failed_groups.push(group);
                        break;
                    }
                };
                for object in &objects {
                    let Some(entry) = IndexEntry::parse_key(&object.key) else { continue };
                    indexed.push(entry.volume);
                    if assignment.is_assigned(entry.volume).await {
                        assigned.push(entry.volume);
                        let revision = ScheduleRevision::from_index_object(object);
                        self.visits.add_listed_volume(entry, revision);
                    }
                }
                if cursor.is_none() {
                    break;
                }
            }
        }
        indexed.sort_unstable();
        assigned.sort_unstable();
        self.visits.retain_volumes(|id, name| {
            assigned.binary_search(&id).is_ok() || failed_groups.contains(&get_name_group(name))
        });
        if !failed_groups.is_empty() {
            return None;
        }
        let is_indexed = |id| indexed.binary_search(&id).is_ok();
        self.collector.retain_collection_times(is_indexed);
        self.scheduler.retain_scanned_volumes(is_indexed);
        Some(indexed)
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

    /// Like [`Self::list_next_page`], but has a timeout. A sweep has none, since its page can take
    /// minutes in a bucket with many delete markers.
    async fn list_index_page(
        &self,
        prefix: &str,
        cursor: &mut Option<String>,
    ) -> Result<Vec<ListedObject>, ApiError> {
        self.scan_limiter.acquire_tokens(1).await;
        let list = self.node.store.list_page(prefix, cursor.as_deref());
        let result = self.node.runtime.timeout(READ_TIMEOUT, list).await.map_err(|timeout| {
            ApiError::new(ErrorCode::Unavailable, format!("the listing {timeout}"))
        })?;
        Ok(advance_cursor(cursor, result.map_err(ObjectError::from)?))
    }

    /// Sets `cursor` to `None` after the last page.
    async fn list_next_page(
        &self,
        prefix: &str,
        cursor: &mut Option<String>,
    ) -> Result<Vec<ListedObject>, ObjectError> {
        self.scan_limiter.acquire_tokens(1).await;
        Ok(advance_cursor(cursor, self.node.store.list_page(prefix, cursor.as_deref()).await?))
    }
}

fn advance_cursor(cursor: &mut Option<String>, page: ListPage) -> Vec<ListedObject> {
    *cursor = page.objects.last().filter(|_| page.is_truncated).map(|last| last.key.clone());
    page.objects
}
