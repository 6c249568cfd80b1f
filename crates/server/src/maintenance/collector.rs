//! Automatic garbage collection of the owned volumes, and of those that the index scan enqueues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::CatalogError;
use snapdisk_cluster::{Node, VolumeTasks};
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{CollectionRecord, Manifest, VolumeState};
use snapdisk_format::{VolumeId, WriteSequence};
use snapdisk_maintenance::{AffectedVolumes, Collection, CollectionMode, Maintainer, Target};
use snapdisk_runtime::{Instant, RateLimiter, Watch};

use super::config::MaintenanceConfig;
use super::schedule::compute_garbage_digest;
use super::visit_queue::VisitQueue;
use crate::edit_router::EditRouter;

const MAX_CONCURRENT_OWNED_COLLECTIONS: usize = 2;
const MAX_CONCURRENT_DELETED_COLLECTIONS: usize = 16;
/// A deleted volume is collected after this fraction of the scan interval, by which time the last
/// uploads of its owner have normally arrived.
const DELETION_DELAY_DIVISOR: u32 = 4;
const COLLECTION_SLOT_TIMEOUT: Duration = Duration::from_secs(10);
const CLIENT_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct BackgroundCollector {
    node: Arc<Node>,
    edit_router: EditRouter,
    maintainer: Arc<Maintainer>,
    visits: Arc<VisitQueue>,
    config: MaintenanceConfig,
    /// For volumes that clients write to. Requested jobs share it.
    job_limiter: Arc<RateLimiter>,
    backlog_limiter: RateLimiter,
    /// It holds each volume of this server's share at most once.
    backlog: Watch<Backlog>,
}

#[derive(Default)]
struct Backlog {
    queue: VecDeque<Target>,
    queued: BTreeSet<VolumeId>,
    /// The last collection of each volume: its time and, if it left no work, its record.
    collected: BTreeMap<VolumeId, (Instant, Option<CollectionRecord>)>,
}

/// The state of an owned volume at the previous scan.
struct OwnedVolume {
    name: String,
    covered_sequence: WriteSequence,
    next_collection: Instant,
}

impl BackgroundCollector {
    pub fn new(
        node: Arc<Node>,
        edit_router: EditRouter,
        maintainer: Arc<Maintainer>,
        job_limiter: Arc<RateLimiter>,
        visits: Arc<VisitQueue>,
        config: &MaintenanceConfig,
    ) -> Self {
        Self {
            backlog_limiter: RateLimiter::new(
                node.runtime.clone(),
                config.idle_requests_per_second / 2.0,
            ),
            backlog: Watch::default(),
            config: config.clone(),
            node,
            edit_router,
            maintainer,
            job_limiter,
            visits,
        }
    }

    pub async fn collect_owned_volumes(self: &Arc<Self>) {
        let config = &self.config;
        let mut known = BTreeMap::new();
        let mut tasks = VolumeTasks::new(
            &self.node.runtime,
            MAX_CONCURRENT_OWNED_COLLECTIONS,
            COLLECTION_SLOT_TIMEOUT,
        );
        loop {
            self.node.runtime.sleep(config.owned_scan_interval).await;
            let now = self.node.runtime.now();
            let mut previous = std::mem::take(&mut known);
            let mut written = Vec::new();
            for volume in self.node.get_engine().await.list_volumes() {
                let manifest = volume.get_manifest();
                let mut state = previous.remove(&manifest.id).unwrap_or_else(|| OwnedVolume {
                    name: manifest.name.clone(),
                    covered_sequence: manifest.covered_sequence,
                    next_collection: now
                        + config.min_collection_interval / 2
                        + self.node.runtime.random_duration(config.min_collection_interval),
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
            for (volume, OwnedVolume { name, .. }) in previous {
                self.maintainer.changes.record_change(IndexEntry { name, volume });
            }
            for target in written {
                let (volume, collector) = (target.volume, self.clone());
                let collect = async move {
                    collector.collect_volume(&target, &collector.job_limiter).await;
                };
                tasks.start_task(volume, collect).await;
            }
        }
    }

    /// Tells the maintainer whether any owned volume has a client.
    pub async fn watch_clients(&self) {
        loop {
            let volumes = self.node.get_engine().await.list_volumes();
            let has_clients = volumes.into_iter().any(|it| it.get_status().session_count > 0);
            self.maintainer.set_has_clients(has_clients);
            self.node.runtime.sleep(CLIENT_POLL_INTERVAL).await;
        }
    }

    /// Collects the volumes that were deleted through this server, at the rate of jobs: the idle
    /// rate would not keep up with short-lived forks. The index scan finds any that this misses.
    pub async fn collect_deleted_volumes(self: &Arc<Self>) {
        let slot_count = MAX_CONCURRENT_DELETED_COLLECTIONS;
        let mut tasks = VolumeTasks::new(&self.node.runtime, slot_count, COLLECTION_SLOT_TIMEOUT);
        let min_age = self.config.scan_interval / DELETION_DELAY_DIVISOR;
        let (mut parents, mut parents_due_at) = (BTreeSet::new(), Instant::default());
        loop {
            let entries = self.maintainer.deletions.take_deletions(min_age).await;
            let collection = self.maintainer.collect_tombstones(entries).await;
            for _ in 0..collection.collected_count {
                self.node.runtime.record_event(&crate::events::BACKGROUND_COLLECTION_COMPLETED);
            }
            let now = self.node.runtime.now();
            if parents.is_empty() {
                parents_due_at = now + self.config.scan_interval;
            }
            parents.extend(collection.unpinned_parents);
            // The collection of a parent would read the manifest of each fork that is still queued.
            if self.maintainer.deletions.is_empty() || now >= parents_due_at {
                for parent in std::mem::take(&mut parents) {
                    self.enqueue_target(Target::new(parent, None), false);
                }
            }
            for entry in collection.remaining_entries {
                let (target, collector) =
                    (Target::new(entry.volume, Some(entry.name)), self.clone());
                let volume = target.volume;
                let collect = async move { collector.collect_deleted_volume(&target).await };
                tasks.start_task(volume, collect).await;
            }
        }
    }

    /// Leaves the parent to the backlog, which collects it once for many of its forks.
    async fn collect_deleted_volume(&self, target: &Target) {
        self.job_limiter.acquire_tokens(1).await;
        let (mode, mut collection) = (CollectionMode::Apply, Collection::default());
        let result =
            self.maintainer.collect_volume(&self.edit_router, target, mode, &mut collection).await;
        self.job_limiter.add_cost(collection.request_count);
        self.record_result(target, result);
        for volume in AffectedVolumes::default().merge(collection.affected_volumes) {
            self.enqueue_target(Target::new(volume, None), false);
        }
    }

    fn record_result<T>(&self, target: &Target, result: Result<T, CatalogError>) -> Option<T> {
        let runtime = &self.node.runtime;
        if let Err(error) = &result {
            runtime.record_event(&crate::events::BACKGROUND_COLLECTION_FAILED);
            tracing::warn!(volume = %target.volume, %error, "cannot collect a volume");
        } else {
            runtime.record_event(&crate::events::BACKGROUND_COLLECTION_COMPLETED);
        }
        result.ok()
    }

    pub fn retain_collection_times(&self, is_kept: impl Fn(VolumeId) -> bool) {
        self.backlog.lock().collected.retain(|&volume, _| is_kept(volume));
    }

    /// Returns the record of the last collection, by any server, unless `manifest` has changed since.
    pub fn find_last_collection(&self, manifest: &Manifest) -> Option<CollectionRecord> {
        let digest = compute_garbage_digest(&self.node, manifest);
        match self.backlog.lock().collected.get(&manifest.id) {
            // A collection that has failed, or that still runs, overrides the stored record.
            Some((_, None)) => None,
            Some(&(_, Some(record))) if record.digest == digest => Some(record),
            _ => manifest.last_collection.filter(|record| record.digest == digest),
        }
    }

    pub fn get_record_age(&self, record: CollectionRecord) -> Duration {
        let unix_seconds = self.node.runtime.get_unix_time().as_secs();
        Duration::from_secs(unix_seconds.abs_diff(record.unix_seconds))
    }

    /// Returns the time between two collections of `manifest` if it does not change.
    fn get_repetition_interval(&self, manifest: &Manifest) -> Duration {
        match manifest.awaits_collection() {
            true => self.config.max_collection_interval,
            false => self.config.unchanged_collection_interval,
        }
    }

    /// Returns the time until the collection of `manifest` is due, or `None` if it has been enqueued.
    pub fn enqueue_if_due(&self, manifest: &Manifest) -> Option<Duration> {
        let delay = match self.find_last_collection(manifest) {
            Some(record) => {
                self.get_repetition_interval(manifest).saturating_sub(self.get_record_age(record))
            }
            None => {
                self.backlog.lock().collected.get(&manifest.id).map_or(Duration::ZERO, |last| {
                    self.config
                        .min_collection_interval
                        .saturating_sub(self.node.runtime.now() - last.0)
                })
            }
        };
        if !delay.is_zero() {
            return Some(delay);
        }
        let target = Target::new(manifest.id, Some(manifest.name.clone()));
        self.enqueue_target(target, manifest.state == VolumeState::Tombstone);
        None
    }

    pub fn enqueue_target(&self, target: Target, is_urgent: bool) {
        self.backlog.update(|backlog| match backlog.queued.insert(target.volume) {
            true if is_urgent => backlog.queue.push_front(target),
            true => backlog.queue.push_back(target),
            false => {}
        });
    }

    pub async fn collect_backlog(self: &Arc<Self>) {
        let mut tasks = VolumeTasks::new(&self.node.runtime, 1, COLLECTION_SLOT_TIMEOUT);
        loop {
            // The wait for earlier costs must not count towards the slot timeout.
            self.backlog_limiter.acquire_tokens(0).await;
            let target = self.backlog.wait_for(|backlog| backlog.queue.pop_front()).await;
            let (volume, collector) = (target.volume, self.clone());
            let collect =
                async move { collector.collect_volume(&target, &collector.backlog_limiter).await };
            tasks.start_task(volume, collect).await;
            self.backlog.lock().queued.remove(&volume);
        }
    }

    async fn collect_volume(&self, target: &Target, limiter: &RateLimiter) {
        self.backlog.lock().collected.insert(target.volume, (self.node.runtime.now(), None));
        limiter.acquire_tokens(1).await;
        let collection = self.maintainer.collect_family(&self.edit_router, target.clone());
        let manifest = self.record_result(target, collection.await).and_then(|collection| {
            limiter.add_cost(collection.request_count);
            // The end of a hold does not change the manifest.
            collection.manifest.filter(|_| collection.report.held_volumes.is_empty())
        });
        let record = manifest.as_ref().map(|manifest| CollectionRecord {
            digest: compute_garbage_digest(&self.node, manifest),
            unix_seconds: self.node.runtime.get_unix_time().as_secs(),
        });
        self.backlog.lock().collected.insert(target.volume, (self.node.runtime.now(), record));
        let interval = manifest.map(|manifest| self.get_repetition_interval(&manifest));
        let interval = interval.unwrap_or(self.config.min_collection_interval);
        self.visits.shorten_timer(target.volume, interval);
    }
}
