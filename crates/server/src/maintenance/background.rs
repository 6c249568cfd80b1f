//! Automatic maintenance.
//!
//! A volume's owner maintains it. The [`Assignment`] says who maintains an ownerless volume, and who
//! finds an owner for a volume that needs one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use snapdisk_engine::error::ObjectError;
use snapdisk_engine::log::takeover::collect_log;
use snapdisk_engine::maintenance::{Pacer, Target};
use snapdisk_engine::records::{Versioned, read_record};
use snapdisk_format::catalog::{IndexEntry, SHARD_COUNT, VOLUMES_PREFIX, get_index_prefix};
use snapdisk_format::keys::{LOGS_PREFIX, get_manifest_key};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::{VolumeId, WriteSequence};
use snapdisk_runtime::{Instant, Watch};
use snapdisk_store::ListedObject;

use super::assignment::Assignment;
use super::sweep::{find_logs, find_volumes};
use crate::Server;
use crate::cluster::Placement;
use crate::volume_tasks::VolumeTasks;

const MAX_CONCURRENT_OWNED_COLLECTIONS: usize = 2;
const MAX_CONCURRENT_OWNED_SCHEDULES: usize = 4;
const COLLECTION_SLOT_TIMEOUT: Duration = Duration::from_secs(120);
const SCHEDULE_SLOT_TIMEOUT: Duration = Duration::from_secs(5);

struct Background {
    server: Server,
    scan_pacer: Pacer,
    collection_pacer: Pacer,
    /// It holds each volume of this server's share at most once.
    backlog: Watch<Backlog>,
}

#[derive(Default)]
struct Backlog {
    queue: VecDeque<Target>,
    queued: BTreeSet<VolumeId>,
    /// The last collection of each volume: its time and, if it succeeded, the manifest's version.
    collected: BTreeMap<VolumeId, (Instant, Option<u64>)>,
}

/// What the previous scan saw of an owned volume.
struct OwnedVolume {
    covered_sequence: WriteSequence,
    next_collection: Instant,
}

impl Server {
    pub(crate) async fn run_maintenance(self) {
        let requests_per_second = self.config.maintenance.idle_requests_per_second / 2.0;
        let background = Arc::new(Background {
            scan_pacer: Pacer::new(self.runtime.clone(), requests_per_second),
            collection_pacer: Pacer::new(self.runtime.clone(), requests_per_second),
            backlog: Watch::default(),
            server: self,
        });
        tokio::join!(biased;
            background.scan_ownerless_volumes(),
            background.collect_owned_volumes(),
            background.run_owned_schedules(),
            background.collect_backlog(),
        );
    }

    async fn run_background_schedule(self, manifest: Arc<Versioned<Manifest>>) {
        if let Err(error) = self.run_schedule((*manifest).clone()).await
            && !error.is_retryable()
        {
            tracing::warn!(volume = manifest.name, %error, "cannot take a scheduled snapshot");
        }
    }

    async fn assign_owner(self, volume: VolumeId) {
        let location = self.locate_volume(volume, Placement::LightlyLoaded);
        match self.runtime.timeout(self.config.cluster.request_timeout, location).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) => tracing::warn!(%volume, %error, "cannot assign an owner to a volume"),
            Err(error) => tracing::warn!(%volume, %error, "cannot assign an owner to a volume"),
        }
    }
}

impl Background {
    async fn scan_ownerless_volumes(&self) {
        let runtime = &self.server.runtime;
        // Each server starts its sweeps elsewhere.
        let mut cursors = [VOLUMES_PREFIX, LOGS_PREFIX]
            .map(|prefix| Some(format!("{prefix}{}", VolumeId(runtime.random_u64()))));
        let mut tasks = VolumeTasks::new(runtime, 1, SCHEDULE_SLOT_TIMEOUT);
        loop {
            runtime.sleep(self.server.config.maintenance.scan_interval).await;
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
        let mut assignment = Assignment::new(&self.server);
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
        self.backlog.lock().collected.retain(|volume, _| indexed.contains(volume));
        self.audit_schedules(&unassigned).await;
        let overdue_volumes = &self.server.maintenance.overdue_volumes;
        overdue_volumes.lock().scanned.retain(|volume| indexed.contains(volume));
        Ok(indexed)
    }

    /// Reads one random volume of the other members' shares, and those that were overdue. So a
    /// share that nobody maintains is reported too.
    async fn audit_schedules(&self, unassigned: &[VolumeId]) {
        let server = &self.server;
        let sample_index = server.runtime.random_u64().checked_rem(unassigned.len() as u64);
        let overdue = server.maintenance.overdue_volumes.lock().scanned.clone();
        for (index, &volume) in (0..).zip(unassigned) {
            if Some(index) == sample_index || overdue.contains(&volume) {
                // The member that maintains the volume reports an error.
                drop(self.scan_manifest(volume).await);
            }
        }
    }

    async fn scan_manifest(
        &self,
        volume: VolumeId,
    ) -> Result<Option<Versioned<Manifest>>, ObjectError> {
        self.scan_pacer.wait_for_turn(1).await;
        let key = get_manifest_key(volume);
        let manifest = match read_record::<Manifest>(&self.server.store, &key).await {
            // The collector reports it or, if the volume is deleted, replaces it.
            Err(ObjectError::Corrupt { .. }) => None,
            result => result?,
        };
        self.server.record_scanned_schedule(volume, manifest.as_deref());
        Ok(manifest)
    }

    async fn visit_volume(
        &self,
        entry: &IndexEntry,
        assignment: &mut Assignment<'_>,
        tasks: &mut VolumeTasks,
    ) -> Result<(), ObjectError> {
        let (server, volume) = (self.server.clone(), entry.volume);
        let Some(manifest) = self.scan_manifest(volume).await? else {
            self.enqueue_target(Target::new(volume, Some(entry.name.clone())), true);
            return Ok(());
        };
        if let Some(owner) = &manifest.owner {
            if !assignment.is_available(owner).await {
                tasks.start_task(volume, server.assign_owner(volume)).await;
            }
        } else if manifest.attachment.is_some() {
            // Only an owner measures the absence of a gateway.
            server.runtime.mark_coverage("ownerless_attachment_found");
            tasks.start_task(volume, server.assign_owner(volume)).await;
        } else {
            self.enqueue_if_due(&manifest);
            if server.plan_schedule(&manifest).is_some() {
                self.scan_pacer.wait_for_turn(1).await;
                tasks.start_task(volume, server.run_background_schedule(manifest.into())).await;
            }
        }
        Ok(())
    }

    /// Continues the sweeps of all volumes' and all logs' objects, by one page each.
    async fn sweep_pages(
        &self,
        indexed: &BTreeSet<VolumeId>,
        [volume_cursor, log_cursor]: &mut [Option<String>; 2],
    ) -> Result<(), ObjectError> {
        let volumes = find_volumes(&self.list_next_page(VOLUMES_PREFIX, volume_cursor).await?);
        for &volume in volumes.difference(indexed) {
            self.enqueue_target(Target::new(volume, None), false);
        }
        for log in find_logs(&self.list_next_page(LOGS_PREFIX, log_cursor).await?) {
            // The logs of members are reclaimed by their monitors.
            if !self.server.get_members().iter().any(|member| member.log == log) {
                self.scan_pacer.wait_for_turn(4).await;
                if let Err(error) = collect_log(&self.server.runtime, &self.server.store, log).await
                {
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
        loop {
            self.scan_pacer.wait_for_turn(1).await;
            let page = self.server.store.list_page(prefix, cursor.as_deref()).await?;
            if !page.is_truncated || !page.objects.is_empty() {
                *cursor =
                    page.objects.last().filter(|_| page.is_truncated).map(|last| last.key.clone());
                return Ok(page.objects);
            }
        }
    }

    async fn collect_owned_volumes(self: &Arc<Self>) {
        let server = &self.server;
        let config = &server.config.maintenance;
        let mut known = BTreeMap::new();
        let mut tasks = VolumeTasks::new(
            &server.runtime,
            MAX_CONCURRENT_OWNED_COLLECTIONS,
            COLLECTION_SLOT_TIMEOUT,
        );
        loop {
            server.runtime.sleep(config.owned_scan_interval).await;
            let now = server.runtime.now();
            let mut previous = std::mem::take(&mut known);
            let mut written = Vec::new();
            for volume in server.get_engine().await.list_volumes() {
                let manifest = volume.get_manifest();
                let mut state = previous.remove(&manifest.id).unwrap_or_else(|| OwnedVolume {
                    covered_sequence: manifest.covered_sequence,
                    next_collection: now
                        + config.min_collection_interval / 2
                        + server.runtime.random_duration(config.min_collection_interval),
                });
                // The idle rate would not keep up with the garbage of a volume that is written to.
                if now >= state.next_collection {
                    let is_written = state.covered_sequence != manifest.covered_sequence;
                    state.covered_sequence = manifest.covered_sequence;
                    state.next_collection = now + config.min_collection_interval;
                    if is_written {
                        written.push(Target::new(manifest.id, Some(manifest.name.clone())));
                    } else {
                        self.enqueue_if_due(&manifest);
                    }
                }
                known.insert(manifest.id, state);
            }
            for target in written {
                let (volume, background) = (target.volume, self.clone());
                let collect = async move {
                    let pacer = &background.server.maintenance.job_pacer;
                    background.collect_volume(&target, pacer).await;
                };
                tasks.start_task(volume, collect).await;
            }
        }
    }

    /// Apart from the collections, since a compaction may take many snapshot intervals.
    async fn run_owned_schedules(&self) {
        let server = &self.server;
        let mut tasks = VolumeTasks::new(
            &server.runtime,
            MAX_CONCURRENT_OWNED_SCHEDULES,
            SCHEDULE_SLOT_TIMEOUT,
        );
        loop {
            server.runtime.sleep(server.config.maintenance.owned_scan_interval).await;
            let mut overdue = BTreeSet::new();
            for volume in server.get_engine().await.list_volumes() {
                let (id, manifest) = (volume.get_id(), volume.get_manifest());
                if server.plan_schedule(&manifest).is_some() {
                    overdue.extend(server.is_snapshot_overdue(&manifest).then_some(id));
                    tasks.start_task(id, server.clone().run_background_schedule(manifest)).await;
                }
            }
            server.maintenance.overdue_volumes.lock().owned = overdue;
        }
    }

    fn enqueue_if_due(&self, manifest: &Manifest) {
        let config = &self.server.config.maintenance;
        let last_collection = self.backlog.lock().collected.get(&manifest.id).copied();
        let is_due = last_collection.is_none_or(|(time, version)| {
            let is_changed = version != Some(manifest.version);
            let interval = if is_changed {
                config.min_collection_interval
            } else {
                config.max_collection_interval
            };
            self.server.runtime.now() - time >= interval
        });
        if is_due {
            let target = Target::new(manifest.id, Some(manifest.name.clone()));
            self.enqueue_target(target, manifest.state == VolumeState::Tombstone);
        }
    }

    fn enqueue_target(&self, target: Target, is_urgent: bool) {
        self.backlog.update(|backlog| match backlog.queued.insert(target.volume) {
            true if is_urgent => backlog.queue.push_front(target),
            true => backlog.queue.push_back(target),
            false => {}
        });
    }

    async fn collect_backlog(self: &Arc<Self>) {
        let mut tasks = VolumeTasks::new(&self.server.runtime, 1, COLLECTION_SLOT_TIMEOUT);
        loop {
            let target = self.backlog.wait_for(|backlog| backlog.queue.pop_front()).await;
            let (volume, background) = (target.volume, self.clone());
            let collect = async move {
                background.collect_volume(&target, &background.collection_pacer).await
            };
            tasks.start_task(volume, collect).await;
            self.backlog.lock().queued.remove(&volume);
        }
    }

    async fn collect_volume(&self, target: &Target, pacer: &Pacer) {
        self.backlog.lock().collected.insert(target.volume, (self.server.runtime.now(), None));
        pacer.wait_for_turn(1).await;
        let maintainer = &self.server.maintenance.maintainer;
        let collection = maintainer.collect_family(&self.server, target.clone());
        let version = match collection.await {
            Ok(collection) => {
                self.server.runtime.count_event("background_collection_completed");
                pacer.add_cost(collection.request_count);
                collection.version
            }
            Err(error) => {
                self.server.runtime.count_event("background_collection_failed");
                tracing::warn!(volume = %target.volume, %error, "cannot collect a volume");
                None
            }
        };
        self.backlog.lock().collected.insert(target.volume, (self.server.runtime.now(), version));
    }
}
