//! The state that the tasks and the sources of an open log share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::replication::ReplicaSet;
use snapdisk_format::{EntryNumber, LogId, RecordNumber, VolumeId};
use snapdisk_runtime::{Instant, Runtime, Watch};
use snapdisk_store::Store;

use crate::config::LogConfig;
use crate::interface::{LogBatch, RecordSource};
use crate::lease::{Fenced, Lease};
use crate::ownership::Ownership;
use crate::progress::{LogPositions, Progress};
use crate::recent_entries::RecentEntries;
use crate::secondary::SecondaryShard;
use crate::set_copy::SetCopy;
use crate::trim_holds::TrimHolds;

/// A batch that the log has taken, with its source.
pub(crate) type SourcedBatch = (Arc<dyn RecordSource>, LogBatch);

/// A log that this process writes. It holds its sources weakly, so they can hold it.
pub struct Log {
    pub(crate) runtime: Runtime,
    pub(crate) store: Store,
    pub(crate) config: LogConfig,
    id: LogId,
    pub(crate) ownership: Ownership,
    /// Shared by both logs of an incarnation.
    pub(crate) set_copy: Arc<SetCopy<ReplicaSet>>,
    pub(crate) secondary: Option<Arc<SecondaryShard>>,
    /// The [`snapdisk_format::log::LogState::uses_secondary_shard`] that the renewals store.
    pub(crate) secondary_use: SetCopy<bool>,
    has_evicted_records: Watch<bool>,
    /// The log's shard is down, and other shards work.
    pub is_unavailable: Watch<bool>,
    /// The log is unavailable, and no replica set commits its records.
    pub is_stalled: AtomicBool,
    is_backlog_paced: AtomicBool,
    sources: Mutex<BTreeMap<VolumeId, Weak<dyn RecordSource>>>,
    /// The sources with due batches.
    ready_sources: Watch<VecDeque<Weak<dyn RecordSource>>>,
    /// The earliest time from which the wait of a ready source counts, if one had a prior wait.
    pub(crate) wait_start: Watch<Option<Instant>>,
    pub(crate) recent_entries: Mutex<RecentEntries>,
    /// The number of an entry without batches, which lets an idle log trim all of its data. The request
    /// is obsolete once another entry has that number.
    pub(crate) empty_entry_request: Watch<Option<EntryNumber>>,
    /// The trim point, and since when a source has held it.
    pub(crate) held_trim_point: Mutex<Option<(EntryNumber, Instant)>>,
    pub trim_holds: TrimHolds,
    progress: Mutex<Progress>,
    stored_entry_count: AtomicU64,
    stored_bytes: AtomicU64,
}

impl Log {
    pub(crate) fn new(
        runtime: Runtime,
        store: Store,
        config: LogConfig,
        id: LogId,
        ownership: Ownership,
    ) -> Self {
        Self {
            secondary: SecondaryShard::new(&store, id).map(Arc::new),
            runtime,
            store,
            config,
            id,
            ownership,
            set_copy: Arc::default(),
            secondary_use: SetCopy::default(),
            has_evicted_records: Watch::default(),
            is_unavailable: Watch::default(),
            is_stalled: AtomicBool::default(),
            is_backlog_paced: AtomicBool::new(true),
            sources: Mutex::default(),
            ready_sources: Watch::default(),
            wait_start: Watch::default(),
            recent_entries: Mutex::default(),
            empty_entry_request: Watch::default(),
            held_trim_point: Mutex::default(),
            trim_holds: TrimHolds::default(),
            progress: Mutex::default(),
            stored_entry_count: AtomicU64::default(),
            stored_bytes: AtomicU64::default(),
        }
    }

    /// Returns an empty log that shares this log's lease. Its replicas replace a secondary shard.
    pub(crate) fn create_replicated_log(&self) -> Arc<Self> {
        let (runtime, store) = (self.runtime.clone(), self.store.clone());
        let id = self.id.get_replicated_log();
        let ownership = self.ownership.create_for_replicated_log();
        let log = Self::new(runtime, store, self.config.create_replicated_config(), id, ownership);
        Arc::new(Self { set_copy: self.set_copy.clone(), secondary: None, ..log })
    }

    pub fn get_id(&self) -> LogId {
        self.id
    }

    pub fn get_ownership(&self) -> &Ownership {
        &self.ownership
    }

    pub fn get_lease(&self) -> &Lease {
        self.ownership.get_lease()
    }

    /// Returns once the lease is held, and the backlog of any store outage is back in memory.
    pub async fn wait_for_outage_recovery(&self) -> Result<(), Fenced> {
        self.get_lease().wait_until_held().await?;
        self.has_evicted_records.wait_until(|&has_records| !has_records).await;
        Ok(())
    }

    /// Reports whether [`Log::wait_for_outage_recovery`] would wait or fail.
    pub fn is_affected_by_outage(&self) -> bool {
        !self.get_lease().is_held() || *self.has_evicted_records.lock()
    }

    pub fn stop_backlog_pacing(&self) {
        self.is_backlog_paced.store(false, Ordering::Relaxed);
    }

    pub(crate) fn is_backlog_paced(&self) -> bool {
        self.is_backlog_paced.load(Ordering::Relaxed)
    }

    pub(crate) fn set_eviction_status(&self, has_evicted_records: bool) {
        self.has_evicted_records.update(|current| *current = has_evicted_records);
    }

    pub(crate) fn has_sources(&self) -> bool {
        !self.sources.lock().is_empty()
    }

    /// Lets `source` hold the trim point. Must precede its first [`Log::enqueue_source`]. Dropping
    /// it before [`Log::remove_source`] fences the log, since its needed entries are then unknown.
    pub fn add_source(&self, volume: VolumeId, source: Weak<dyn RecordSource>) {
        let previous = self.sources.lock().insert(volume, source);
        assert!(
            previous.is_none() || self.get_lease().is_fenced(),
            "volume {volume} is already a source of log {}",
            self.id
        );
    }

    /// Call only once the stored manifest of `volume` no longer names this log.
    pub fn remove_source(&self, volume: VolumeId) {
        self.sources.lock().remove(&volume);
    }

    /// Requests one call of [`RecordSource::take_batches`]. To bound the queue, a source must not
    /// repeat the request before that call.
    pub fn enqueue_source(&self, source: Weak<dyn RecordSource>) {
        self.ready_sources.update(|sources| sources.push_back(source));
    }

    /// Reports that the flush of a source that was just enqueued has already waited for `duration`,
    /// which shortens its wait for an entry.
    pub fn report_prior_wait(&self, duration: Duration) {
        let start = Instant(self.runtime.now().0.saturating_sub(duration));
        if !self.ready_sources.lock().is_empty() {
            self.wait_start.update(|current| *current = Some(current.unwrap_or(start).min(start)));
        }
    }

    pub fn get_positions(&self) -> LogPositions {
        self.progress.lock().get_positions()
    }

    /// Acknowledges the records below `end` without waiting until they are stored. The caller
    /// guarantees that a takeover would recover them. Returns the number of new ones.
    pub fn acknowledge_records(&self, end: RecordNumber) -> u64 {
        self.progress.lock().acknowledge_records(end)
    }

    /// Returns the first entry that is not stored.
    pub fn get_stored_end(&self) -> EntryNumber {
        EntryNumber(self.stored_entry_count.load(Ordering::Acquire))
    }

    /// Returns the first unacknowledged entry, if the secondary shard has advanced that beyond `stored_end`.
    pub(crate) fn find_acknowledged_end(&self, stored_end: EntryNumber) -> Option<EntryNumber> {
        self.secondary.as_ref()?.state.lock().find_acknowledged_end(stored_end)
    }

    /// Returns the total size of the entries that have been stored, including trimmed ones.
    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Ordering::Relaxed)
    }

    /// Returns `None` if a source has been dropped without its removal.
    pub(crate) fn list_sources(&self) -> Option<Vec<(VolumeId, Arc<dyn RecordSource>)>> {
        let sources = self.sources.lock();
        sources.iter().map(|(&volume, source)| Some((volume, source.upgrade()?))).collect()
    }

    pub(crate) async fn wait_for_ready_source(&self) {
        self.ready_sources.wait_until(|sources| !sources.is_empty()).await;
    }

    /// Takes the batches for entry `number`, and appends them to the order of records. Visits each
    /// ready source at most once. Those that do not fit are first for the next entry.
    pub(crate) fn append_batches(&self, number: EntryNumber) -> Vec<SourcedBatch> {
        *self.wait_start.lock() = None;
        let source_count = self.ready_sources.lock().len();
        let mut batches = Vec::new();
        let mut payload_bytes = 0;
        for _ in 0..source_count {
            let source = self.ready_sources.lock().pop_front();
            let Some(source) = source.and_then(|source| source.upgrade()) else { continue };
            for batch in source.take_batches(number) {
                payload_bytes += batch.get_inline_bytes();
                batches.push((source.clone(), batch));
            }
            if payload_bytes >= self.config.entry_bytes {
                break;
            }
        }
        let mut progress = self.progress.lock();
        for (source, batch) in &batches {
            progress.append_record(source, batch.end);
        }
        batches
    }

    /// Records that entry `number`, whose records end at `end`, and all earlier ones are stored.
    pub(crate) fn mark_entry_stored(
        &self,
        number: EntryNumber,
        end: RecordNumber,
        size_bytes: u64,
    ) {
        self.stored_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.stored_entry_count.store(number.0 + 1, Ordering::Release);
        self.progress.lock().mark_stored(end);
    }
}
