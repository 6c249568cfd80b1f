//! The one object store of a simulation, which checks each change as it is applied.

mod backup;
mod fences;
mod tenants;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_blockmap::map;
use snapdisk_blockmap::object_cache::{ObjectCache, ObjectCacheConfig};
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::catalog::{IndexEntry, parse_volume_id};
use snapdisk_format::cluster::{COPY_RECORD_KEY, CopyRecord};
use snapdisk_format::envelope::Record;
use snapdisk_format::log::{EntrySummary, LogPhase, LogState, SEAL_LENGTH};
use snapdisk_format::manifest::{Manifest, Schedule, Snapshot, VolumeState};
use snapdisk_format::replication::ReplicaMember;
use snapdisk_format::root::Root;
use snapdisk_format::{EntryNumber, Location, LogId, ObjectId, SegmentId, VolumeId, keys};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{
    ETag, ListPage, ListedObject, Object, PutCondition, RequestError, Store, StoreBackend,
    StoreConfig,
};

use self::fences::{ClosedSet, PeerSetProbe};
use super::invariants::{ManifestRecord, StoreState};
use super::loss_age::LossAge;
use crate::server_settings::check_retention;

/// Reports whether a running server holds the lease of a log, by its own clock.
type LeaseProbe = Box<dyn Fn(LogId) -> bool + Send + Sync>;
/// Returns the running time of the process of the server with a name.
type ClockProbe = Box<dyn Fn(&str) -> Option<Duration> + Send + Sync>;

pub struct MonitoredStore {
    find_running_time: OnceLock<ClockProbe>,
    is_lease_held: OnceLock<LeaseProbe>,
    inspect_peer_set: OnceLock<PeerSetProbe>,
    closed_sets: Mutex<BTreeMap<LogId, ClosedSet>>,
    cluster_schedule: OnceLock<Schedule>,
    simulation: Simulation,
    memory: Arc<MemoryStore>,
    /// Reads block maps from `memory`, without latency or faults.
    object_cache: ObjectCache,
    state: Mutex<StoreState>,
    /// Held from a manifest's application until its roots are known, which delays any DELETE.
    segments_by_root: tokio::sync::Mutex<BTreeMap<Location, BTreeSet<SegmentId>>>,
}

impl MonitoredStore {
    pub async fn new(simulation: &Simulation, list_page_size: usize) -> Arc<Self> {
        let runtime = simulation.get_runtime();
        let memory = Arc::new(MemoryStore::with_page_size(list_page_size));
        let store = Store::new(runtime.clone(), memory.clone(), StoreConfig::default());
        Arc::new(Self {
            find_running_time: OnceLock::new(),
            is_lease_held: OnceLock::new(),
            inspect_peer_set: OnceLock::new(),
            closed_sets: Mutex::default(),
            cluster_schedule: OnceLock::new(),
            simulation: simulation.clone(),
            object_cache: ObjectCache::open(runtime, store, ObjectCacheConfig::default(), None)
                .await,
            memory,
            state: Mutex::default(),
            segments_by_root: tokio::sync::Mutex::default(),
        })
    }

    /// Returns the store beneath the checks, through which a test can damage objects.
    pub fn get_memory_store(&self) -> &MemoryStore {
        &self.memory
    }

    /// Allows the changes with which servers replace a damaged `key`.
    pub fn record_damage(&self, key: &str) {
        self.state.lock().damaged_keys.insert(key.to_owned());
    }

    pub fn record_repair(&self, key: &str) {
        self.state.lock().damaged_keys.remove(key);
    }

    pub fn set_cluster_schedule(&self, schedule: Schedule) {
        self.cluster_schedule.get_or_init(|| schedule);
    }

    pub fn set_lease_probe(&self, probe: LeaseProbe) {
        self.is_lease_held.get_or_init(|| probe);
    }

    pub fn set_clock_probe(&self, probe: ClockProbe) {
        self.find_running_time.get_or_init(|| probe);
    }

    /// Returns the newest manifest of the volume that `name` denotes.
    pub fn find_manifest(&self, name: &str) -> Option<Manifest> {
        let state = self.state.lock();
        let mut manifests = state.manifests.values().map(|record| &record.manifest);
        manifests.find(|found| found.name == name && found.state == VolumeState::Ready).cloned()
    }

    /// Returns lower bounds on the age of the last write loss of `volume`: that which any later
    /// owner must know, and that which its current owner must know.
    pub fn get_min_loss_ages(&self, volume: VolumeId) -> (Duration, Duration) {
        let ManifestRecord { manifest, loss_age, .. } = &self.state.lock().manifests[&volume];
        (loss_age.recorded_age, loss_age.compute_measured_age(self.find_owner_time(manifest)))
    }

    fn find_owner_time(&self, manifest: &Manifest) -> Option<Duration> {
        self.find_running_time.get()?(&manifest.owner.as_ref()?.name)
    }

    /// Returns the segments that the head and the live snapshots of `volume` reference.
    pub fn list_segments(&self, volume: VolumeId) -> BTreeSet<SegmentId> {
        self.state.lock().manifests[&volume].live_segments.clone()
    }

    /// Returns a function that gives the highest snapshot count of volume `name` since this call.
    pub fn observe_snapshot_count(&self, name: &str) -> impl Fn() -> usize {
        let start_index = self.state.lock().snapshot_counts.get(name).map_or(0, |it| it.len() - 1);
        move || {
            let state = self.state.lock();
            let counts = state.snapshot_counts.get(name).into_iter().flatten();
            counts.skip(start_index).copied().max().unwrap_or(0)
        }
    }

    pub fn find_log_state(&self, log: LogId) -> Option<LogState> {
        self.state.lock().log_states.get(&log).cloned()
    }

    /// Reports whether a log with a replica set is neither closed nor under a running server's lease.
    pub fn has_ownerless_replica_set(&self) -> bool {
        let state = self.state.lock();
        let unclosed_states = state.log_states.values().filter(|it| !it.is_closed());
        let mut replications = unclosed_states.filter_map(|it| it.replication.as_ref());
        replications.any(|it| !it.set.members.is_empty() && !self.has_lease(it.incarnation))
    }

    /// Returns the servers that a log waits for, and that are not declared lost for that log.
    pub fn list_awaited_servers(&self) -> Vec<String> {
        let state = self.state.lock();
        let replications = state.log_states.values().filter_map(|it| it.replication.as_ref());
        let names = replications.flat_map(|it| {
            it.awaited_servers.iter().filter(|name| !it.lost_servers.contains(name))
        });
        names.cloned().collect()
    }

    /// Returns the replicas in the sets of all unclosed logs that wait for a server.
    pub fn list_waiting_replica_members(&self) -> Vec<ReplicaMember> {
        let state = self.state.lock();
        let unclosed_states = state.log_states.values().filter(|it| !it.is_closed());
        let replications = unclosed_states.filter_map(|it| it.replication.as_ref());
        let waiting_replications = replications.filter(|it| !it.awaited_servers.is_empty());
        waiting_replications.flat_map(|it| it.set.members.clone()).collect()
    }

    /// Returns the replicas in the sets of all open logs.
    pub fn list_replica_members(&self) -> Vec<ReplicaMember> {
        let state = self.state.lock();
        let open_states = state.log_states.values().filter(|it| it.phase == LogPhase::Open);
        open_states.flat_map(|it| it.get_replica_members().to_vec()).collect()
    }

    fn has_lease(&self, log: LogId) -> bool {
        self.is_lease_held.get().is_some_and(|is_held| is_held(log))
    }

    pub fn find_lease_duration(&self, log: LogId) -> Option<Duration> {
        let state = self.state.lock();
        state.log_states.get(&log).map(|found| Duration::from_millis(found.lease_milliseconds))
    }

    /// Reports whether `log` is closed, and its server can send no further reply.
    pub fn has_log_ended(&self, log: LogId) -> bool {
        let state = self.state.lock();
        (state.log_states.get(&log))
            .is_some_and(|found| found.is_closed() && found.get_remaining_lease().is_zero())
    }

    /// Returns the names of the volumes whose manifests name `log` as their owner's.
    pub fn list_owned_volumes(&self, log: LogId) -> Vec<String> {
        let state = self.state.lock();
        let manifests = state.manifests.values().map(|record| &record.manifest);
        let owned = manifests.filter(|it| it.owner.as_ref().is_some_and(|owner| owner.log == log));
        owned.map(|manifest| manifest.name.clone()).collect()
    }

    /// Returns the objects that must be gone once every volume is deleted and collected.
    pub fn list_garbage_keys(&self) -> Vec<String> {
        let state = self.state.lock();
        let is_permanent = |ListedObject { key, size_bytes }: &ListedObject| {
            if let Some(volume) = parse_volume_id(key) {
                *key == keys::get_manifest_key(volume)
                    && state.manifests[&volume].manifest.state == VolumeState::Tombstone
            } else if keys::parse_secondary_key(key).is_some() {
                *size_bytes == SEAL_LENGTH
            } else if let Some(ObjectId::LogEntry { log, number }) =
                keys::parse_object_key(keys::get_original_key(key))
            {
                // An open log keeps its last entry, which must have no batch.
                let last_entries = [EntrySummary { number, last_sequences: BTreeMap::new() }];
                let is_last =
                    |it: &LogState| it.phase == LogPhase::Open && it.summaries == last_entries;
                *size_bytes == SEAL_LENGTH || state.log_states.get(&log).is_some_and(is_last)
            } else {
                IndexEntry::parse_key(key).is_none()
            }
        };
        let objects = self.memory.list_objects("").into_iter();
        objects.filter(|object| !is_permanent(object)).map(|object| object.key).collect()
    }

    /// Walks the whole map, so that the result does not depend on the root's own segment table.
    async fn find_segments(&self, root: &Root) -> BTreeSet<SegmentId> {
        let mut segments = BTreeSet::new();
        let result = map::walk_root(&self.object_cache, root, |item| match item.location.object {
            ObjectId::Segment(segment) => drop(segments.insert(segment)),
            ObjectId::LogEntry { .. } => panic!("a root references a log entry: {item:?}"),
        });
        result.await.unwrap_or_else(|error| panic!("a committed root is unreadable: {error}"));
        segments
    }

    /// The lease and the seal each fence a log, so a client would notice only if both failed.
    fn record_log_state(&self, log: LogId, log_state: LogState) {
        if log_state.phase == LogPhase::Sealing {
            assert!(
                !self.has_lease(log) || log_state.remaining_lease_milliseconds > 0,
                "log {log} is being sealed while its server holds an unrecorded lease"
            );
        } else if let LogPhase::Closed { end } = log_state.phase {
            self.record_closed_set(log, &log_state);
            if let Some(replication) = &log_state.replication {
                let incarnation_state = self.find_log_state(replication.incarnation);
                assert!(
                    !self.has_lease(replication.incarnation)
                        || incarnation_state.is_some_and(|it| it.remaining_lease_milliseconds > 0),
                    "log {log} is closed while its server holds an unrecorded lease"
                );
                for (number, size) in replication.tail.iter().flat_map(|it| it.iterate_entries()) {
                    let stored_size = self.get_object_size(ObjectId::LogEntry { log, number });
                    assert_eq!(stored_size, Some(size), "log {log} lacks tail entry {number}");
                }
            }
            assert!(
                log_state.acknowledged_end <= Some(end),
                "log {log} is closed below its acknowledged end: {log_state:?}"
            );
            // The seal of a rebuilt log can replace an entry that only the servers see as lost.
            let numbers = (log_state.list_untrimmed_ranges(end.add_entries(1)).into_iter())
                .flat_map(|range| range.start.iterate_until(range.end))
                .filter(|&number| !self.state.lock().was_trimmed_before_revert(log, number));
            for number in numbers.filter(|_| !log_state.is_rebuilt) {
                let size_bytes = self.get_object_size(ObjectId::LogEntry { log, number });
                // The replay reports such an entry.
                if number < end
                    && size_bytes == Some(SEAL_LENGTH)
                    && self.has_only_damaged_copies(log, &log_state, number)
                {
                    continue;
                }
                assert!(
                    size_bytes.is_some_and(|size| (size == SEAL_LENGTH) == (number == end)),
                    "log {log} is closed at {end}, but entry {number} has size {size_bytes:?}"
                );
            }
        }
        self.state.lock().replace_log_state(log, log_state);
    }

    /// Reports whether a copy of entry `number` is damaged, and a takeover of `log_state` finds no intact one.
    fn has_only_damaged_copies(
        &self,
        log: LogId,
        log_state: &LogState,
        number: EntryNumber,
    ) -> bool {
        let copy_key = keys::get_copy_key(&keys::get_log_entry_key(log, number));
        let is_secondary = |key: &String| keys::parse_secondary_key(key) == Some((log, number));
        let damaged_keys = &self.state.lock().damaged_keys;
        let objects = self.memory.list_objects(keys::ENTRY_COPIES_PREFIX);
        let is_intact_copy = |ListedObject { key, size_bytes }: &ListedObject| {
            (*key == copy_key || log_state.uses_secondary_shard && is_secondary(key))
                && *size_bytes != SEAL_LENGTH
                && !damaged_keys.contains(key)
        };
        damaged_keys.iter().any(|key| *key == copy_key || is_secondary(key))
            && !objects.iter().any(is_intact_copy)
    }

    /// The log's server could acknowledge the entry that has replaced a seal, so no takeover may exclude it.
    fn check_seal_replacement(&self, log: LogId, number: EntryNumber) {
        let state = self.state.lock();
        let log_state = &state.log_states[&log];
        let is_included = match log_state.phase {
            LogPhase::Closed { end } => number < end,
            LogPhase::Reclaimed => true,
            _ => Some(number) < log_state.acknowledged_end,
        };
        assert!(
            is_included || log_state.is_rebuilt || state.reverted_states.contains_key(&log),
            "entry {number} of log {log} replaces a seal, but its state lacks it: {log_state:?}"
        );
    }

    fn check_secondary_deletion(&self, log: LogId, number: EntryNumber) {
        let size_bytes = self.get_object_size(ObjectId::LogEntry { log, number });
        let state = self.state.lock();
        let is_proven = |it: &LogState| it.is_closed() || it.is_rebuilt || number < it.stored_end;
        let is_obsolete = size_bytes.is_some_and(|size| size != SEAL_LENGTH)
            || is_proven(&state.log_states[&log])
            || state.was_trimmed_before_revert(log, number);
        assert!(
            is_obsolete,
            "DELETE of entry {number} of log {log}, which only its secondary shard has"
        );
    }

    fn count_early_acquisition(&self, new: &Manifest) {
        let old = self.state.lock().manifests.get(&new.id).map(|record| record.manifest.clone());
        let old_owner = old.filter(|old| new.epoch > old.epoch).and_then(|old| old.owner);
        if old_owner.is_some_and(|it| new.owner.as_ref() != Some(&it) && self.has_lease(it.log)) {
            self.simulation.get_runtime().mark_coverage("volume_taken_from_lease_holder");
        }
    }

    fn get_object_size(&self, object: ObjectId) -> Option<u64> {
        let objects = self.memory.list_objects(&keys::get_object_key(object));
        objects.first().map(|object| object.size_bytes)
    }

    /// Compaction may give a snapshot a new root, but only one with the same content.
    async fn check_replaced_roots(&self, manifest: &Manifest) {
        let read_snapshot = async |snapshot: &Snapshot| {
            let reader = SnapshotReader::new(self.object_cache.clone(), manifest.id, snapshot);
            let result = reader.read(0, snapshot.size_bytes as u32).await;
            result.unwrap_or_else(|error| panic!("{snapshot:?} is unreadable: {error}"))
        };
        for snapshot in &manifest.snapshots {
            let find_replaced = |record: &ManifestRecord| {
                let earlier = record.manifest.find_snapshot(snapshot.id);
                earlier.filter(|earlier| earlier.root != snapshot.root).cloned()
            };
            let replaced = self.state.lock().manifests.get(&manifest.id).and_then(find_replaced);
            if let Some(replaced) = replaced {
                let is_equal = read_snapshot(&replaced).await == read_snapshot(snapshot).await;
                assert!(is_equal, "a new root changes the content of {replaced:?}");
            }
        }
    }

    async fn record_manifest(
        &self,
        manifest: Manifest,
        segments_by_root: &mut BTreeMap<Location, BTreeSet<SegmentId>>,
    ) {
        self.count_early_acquisition(&manifest);
        self.check_fence(&manifest);
        let mut segments = BTreeSet::new();
        let snapshot_roots = manifest.snapshots.iter().map(|snapshot| &snapshot.root);
        for root in snapshot_roots.chain([&manifest.root]) {
            let Some(page) = root.page else { continue };
            if let Entry::Vacant(entry) = segments_by_root.entry(page) {
                entry.insert(self.find_segments(root).await);
            }
            segments.extend(&segments_by_root[&page]);
        }
        let live_snapshots = manifest.snapshots.iter().filter(|snapshot| !snapshot.is_retired);
        let live_pages = live_snapshots.filter_map(|it| it.root.page).chain(manifest.root.page);
        let live_segments = live_pages.flat_map(|page| &segments_by_root[&page]).copied().collect();
        self.check_replaced_roots(&manifest).await;
        let mut state = self.state.lock();
        let known = state.manifests.get(&manifest.id).map(|record| &record.segments);
        for &segment in segments.difference(known.unwrap_or(&BTreeSet::new())) {
            let is_stored = self.get_object_size(ObjectId::Segment(segment)).is_some();
            assert!(
                is_stored,
                "a manifest of {} references the missing {segment:?}",
                manifest.name
            );
        }
        if let Some((&schedule, old)) =
            self.cluster_schedule.get().zip(state.manifests.get(&manifest.id))
        {
            check_retention(schedule, &old.manifest, &manifest);
        }
        let loss_age = state.manifests.get(&manifest.id).map_or_else(LossAge::default, |old| {
            old.loss_age.compute_next(&old.manifest, &manifest, self.find_owner_time(&manifest))
        });
        state.replace_manifest(ManifestRecord { manifest, segments, live_segments, loss_age });
    }
}

fn is_manifest_key(key: &str) -> bool {
    key.ends_with("/manifest") && parse_volume_id(key).is_some()
}

fn parse_log_state_key(key: &str) -> Option<LogId> {
    key.strip_prefix("logs/")?.strip_suffix("/state")?.parse().ok()
}

fn decode_record<T: Record>(key: &str, bytes: &[u8]) -> T {
    T::decode(key, bytes).unwrap_or_else(|error| panic!("PUT of an invalid {key}: {error}"))
}

#[async_trait]
impl StoreBackend for MonitoredStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, RequestError> {
        self.memory.get(key, range).await
    }

    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ETag, RequestError> {
        let mut segments_by_root = self.segments_by_root.lock().await;
        let is_sealed = matches!(condition, PutCondition::IfMatch(_))
            && self
                .memory
                .get(key, None)
                .await
                .is_ok_and(|it| it.bytes.len() as u64 == SEAL_LENGTH);
        let result = self.memory.put(key, bytes.clone(), condition).await;
        tracing::debug!(key, length = bytes.len(), is_applied = result.is_ok(), "PUT");
        let etag = result?;
        self.simulation.record_in_trace((key, &etag.0));
        self.state.lock().modification_times.insert(key.to_owned(), self.get_unix_seconds());
        if is_sealed
            && let Some(ObjectId::LogEntry { log, number }) =
                keys::parse_object_key(keys::get_original_key(key))
        {
            self.check_seal_replacement(log, number);
        }
        if key == COPY_RECORD_KEY {
            let CopyRecord { position, .. } = decode_record(key, &bytes);
            // Like a server, the monitor converts each manifest to the cluster generation.
            for record in self.state.lock().manifests.values_mut() {
                record.manifest.adopt_generation(position.generation);
            }
        } else if is_manifest_key(key) {
            let manifest: Manifest = decode_record(key, &bytes);
            tracing::debug!(?manifest);
            let tenant = manifest.tenant.clone().filter(|_| manifest.state == VolumeState::Ready);
            self.record_manifest(manifest, &mut segments_by_root).await;
            if let Some(tenant) = tenant {
                self.check_quota(&tenant).await;
            }
        } else if let Some(log) = parse_log_state_key(key) {
            let log_state: LogState = decode_record(key, &bytes);
            tracing::debug!(%log, ?log_state);
            self.record_log_state(log, log_state);
        } else if let Some(ObjectId::LogEntry { log, number }) = keys::parse_object_key(key)
            && number >= EntryNumber::MIN_TAIL
        {
            let is_open = self.find_log_state(log).is_some_and(|it| it.phase == LogPhase::Open);
            assert!(!is_open, "log {log} has a tail although its replica set can still change");
        }
        Ok(etag)
    }

    fn has_modification_times(&self) -> bool {
        true
    }

    async fn get_modification_time(&self, key: &str) -> Result<i64, RequestError> {
        self.state.lock().modification_times.get(key).copied().ok_or(RequestError::NotFound)
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, RequestError> {
        self.memory.list(prefix, start_after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let _roots_guard = self.segments_by_root.lock().await;
        tracing::debug!(?keys, "DELETE");
        for key in keys {
            self.simulation.record_in_trace(key);
            self.state.lock().modification_times.remove(key);
            assert!(!is_manifest_key(key) && parse_log_state_key(key).is_none(), "DELETE of {key}");
            if let Some(object) = keys::parse_object_key(keys::get_original_key(key)) {
                self.state.lock().check_deletion(object);
            }
            if let Some((log, number)) = keys::parse_secondary_key(key) {
                self.check_secondary_deletion(log, number);
            }
        }
        self.memory.delete(keys).await
    }
}
