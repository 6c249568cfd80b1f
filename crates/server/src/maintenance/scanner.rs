//! The periodic scan of the index and of the store, which finds maintenance work.
//!
//! A volume's owner maintains it. The [`Assignment`] selects the member that maintains an ownerless
//! volume, and that finds an owner for a volume that needs one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_catalog::has_recent_write_loss;
use snapdisk_cluster::{Cluster, Membership, Node, Placement, Placer, VolumeRouter, VolumeTasks};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, VOLUMES_PREFIX, get_index_prefix};
use snapdisk_format::keys::{ENTRY_COPIES_PREFIX, LOGS_PREFIX, get_manifest_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_maintenance::Target;
use snapdisk_records::ObjectError;
use snapdisk_records::{Versioned, read_manifest, read_unverified_record};
use snapdisk_runtime::RateLimiter;
use snapdisk_store::ListedObject;

use super::assignment::Assignment;
use super::collector::BackgroundCollector;
use super::config::MaintenanceConfig;
use super::schedule::{SCHEDULE_SLOT_TIMEOUT, SnapshotScheduler};
use super::sweep::{find_logs, find_volumes, sweep_log};

pub(super) struct IndexScanner {
    node: Arc<Node>,
    membership: Arc<Membership>,
    placer: Arc<Placer>,
    volume_router: Arc<VolumeRouter>,
    scheduler: Arc<SnapshotScheduler>,
    collector: Arc<BackgroundCollector>,
    scan_interval: Duration,
    scan_limiter: RateLimiter,
    /// The volumes whose scheduled snapshot was overdue at their last visit.
    overdue_volumes: Mutex<BTreeSet<VolumeId>>,
}

impl IndexScanner {
    pub fn new(
        cluster: &Cluster,
        scheduler: Arc<SnapshotScheduler>,
        collector: Arc<BackgroundCollector>,
        config: &MaintenanceConfig,
    ) -> Self {
        let requests_per_second = config.idle_requests_per_second / 2.0;
        Self {
            node: cluster.node.clone(),
            membership: cluster.membership.clone(),
            placer: cluster.placer.clone(),
            volume_router: cluster.router.clone(),
            scheduler,
            collector,
            scan_interval: config.scan_interval,
            scan_limiter: RateLimiter::new(cluster.node.runtime.clone(), requests_per_second),
            overdue_volumes: Mutex::default(),
        }
    }

    pub fn list_overdue_volumes(&self) -> BTreeSet<VolumeId> {
        self.overdue_volumes.lock().clone()
    }

    pub async fn scan_ownerless_volumes(&self) {
        let runtime = &self.node.runtime;
        // Each server starts its sweeps elsewhere.
        let mut cursors = [VOLUMES_PREFIX, LOGS_PREFIX, ENTRY_COPIES_PREFIX]
            .map(|prefix| Some(format!("{prefix}{}", VolumeId(runtime.random_u64()))));
        let mut tasks = VolumeTasks::new(runtime, 1, SCHEDULE_SLOT_TIMEOUT);
        loop {
            runtime.sleep(self.scan_interval).await;
            let scan = async {
                let indexed = self.scan_index(&mut tasks).await?;
                self.sweep_pages(&indexed, &mut cursors).await
            };
            if let Err(error) = scan.await {
                tracing::warn!(%error, "the maintenance scan failed");
            }
        }
    }

    /// Visits this server's share of the index, and returns all indexed volumes.
    async fn scan_index(&self, tasks: &mut VolumeTasks) -> Result<BTreeSet<VolumeId>, ObjectError> {
        let (mut indexed, mut unassigned) = (BTreeSet::new(), Vec::new());
        let mut assignment =
            Assignment::new(&self.node, &self.membership, &self.placer, self.scan_interval);
        for shard in 0..SHARD_COUNT {
            let mut cursor = None;
            loop {
                let objects = self.list_next_page(&get_index_prefix(shard), &mut cursor).await?;
                for entry in objects.iter().filter_map(|object| IndexEntry::parse_key(&object.key))
                {
                    indexed.insert(entry.volume);
                    if !assignment.is_assigned(entry.volume).await {
                        unassigned.push(entry.volume);
                    } else if let Err(error) =
                        self.visit_volume(&entry, &mut assignment, tasks).await
                    {
                        tracing::warn!(volume = entry.name, %error, "cannot maintain a volume");
                    }
                }
                if cursor.is_none() {
                    break;
                }
            }
        }
        self.collector.retain_collection_times(&indexed);
        self.audit_schedules(&unassigned).await;
        self.overdue_volumes.lock().retain(|volume| indexed.contains(volume));
        Ok(indexed)
    }

    /// Reads one random volume of the other members' shares, and those that were overdue. So a
    /// share that nobody maintains is reported too.
    async fn audit_schedules(&self, unassigned: &[VolumeId]) {
        let sample_index = self.node.runtime.random_u64().checked_rem(unassigned.len() as u64);
        let overdue = self.overdue_volumes.lock().clone();
        for (index, &volume) in (0..).zip(unassigned) {
            if Some(index) == sample_index || overdue.contains(&volume) {
                // The member that maintains the volume reports an error.
                drop(self.scan_manifest(volume).await);
            }
        }
    }

    /// The result may be a rolled-back version, so it only selects the work.
    async fn scan_manifest(
        &self,
        volume: VolumeId,
    ) -> Result<Option<Versioned<Manifest>>, ObjectError> {
        self.scan_limiter.acquire_tokens(1).await;
        let key = get_manifest_key(volume);
        let manifest = match read_unverified_record::<Manifest>(&self.node.store, &key).await {
            // The collector reports it or, if the volume is deleted, replaces it.
            Err(ObjectError::Corrupt { .. }) => None,
            result => result?,
        };
        self.record_scanned_schedule(volume, manifest.as_deref());
        Ok(manifest)
    }

    /// `manifest` is `None` if it is damaged, which the volume's collection reports.
    fn record_scanned_schedule(&self, volume: VolumeId, manifest: Option<&Manifest>) {
        let overdue = manifest.filter(|manifest| self.scheduler.is_snapshot_overdue(manifest));
        let scanned = &mut self.overdue_volumes.lock();
        if let Some(manifest) = overdue {
            tracing::warn!(volume = manifest.name, "a scheduled snapshot is overdue");
            scanned.insert(volume);
        } else {
            scanned.remove(&volume);
        }
    }

    async fn visit_volume(
        &self,
        entry: &IndexEntry,
        assignment: &mut Assignment<'_>,
        tasks: &mut VolumeTasks,
    ) -> Result<(), ObjectError> {
        let volume = entry.volume;
        let Some(manifest) = self.scan_manifest(volume).await? else {
            self.collector.enqueue_target(Target::new(volume, Some(entry.name.clone())), true);
            return Ok(());
        };
        if let Some(owner) = &manifest.owner {
            if !assignment.is_available(owner).await {
                tasks.start_task(volume, self.assign_owner(volume)).await;
            }
        } else if manifest.attachment.is_some() {
            // Only an owner measures the absence of a gateway.
            self.node.runtime.mark_coverage("ownerless_attachment_found");
            tasks.start_task(volume, self.assign_owner(volume)).await;
        } else {
            self.collector.enqueue_if_due(&manifest);
            if self.scheduler.plan_schedule(&manifest).is_some() {
                self.scan_limiter.acquire_tokens(1).await;
                let manifest = read_manifest(&self.node.store, volume).await?;
                tasks
                    .start_task(
                        volume,
                        self.scheduler.clone().run_background_schedule(manifest.into()),
                    )
                    .await;
            } else if has_recent_write_loss(&manifest) {
                tasks.start_task(volume, self.assign_owner(volume)).await;
            }
        }
        Ok(())
    }

    fn assign_owner(&self, volume: VolumeId) -> impl Future<Output = ()> + use<> {
        let (node, router) = (self.node.clone(), self.volume_router.clone());
        async move {
            let location = router.locate_volume(volume, Placement::LightlyLoaded);
            match node.runtime.timeout(node.config.request_timeout, location).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) => {
                    tracing::warn!(%volume, %error, "cannot assign an owner to a volume")
                }
                Err(error) => tracing::warn!(%volume, %error, "cannot assign an owner to a volume"),
            }
        }
    }

    /// Continues the sweeps of all volumes' and all logs' objects, by one page each.
    async fn sweep_pages(
        &self,
        indexed: &BTreeSet<VolumeId>,
        [volume_cursor, log_cursor, copy_cursor]: &mut [Option<String>; 3],
    ) -> Result<(), ObjectError> {
        let volumes = find_volumes(&self.list_next_page(VOLUMES_PREFIX, volume_cursor).await?);
        for &volume in volumes.difference(indexed) {
            self.collector.enqueue_target(Target::new(volume, None), false);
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
