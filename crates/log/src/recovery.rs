//! Reading the batch records of a closed log, without its data.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::log::{
    EntryMetadata, EntrySummary, LogPhase, LogState, PackedBatchRecord, SEAL_LENGTH,
};
use snapdisk_format::{
    DecodeError, EntryNumber, Epoch, Feature, LogId, ObjectId, VolumeId, WriteSequence, keys,
};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::{CompleteListing, ListedObject, Store};
use tokio::sync::Semaphore;

use crate::entry_copy::{has_seal, restore_entry, restore_unsealed_entry};
use crate::record_collector::{RecordCollector, RecordSelection, VolumeRecords};
use crate::state::{create_rebuilt_state_error, read_log_state};

pub(crate) const MAX_CONCURRENT_READS: usize = 64;
/// The keys in one of S3's pages. A store with shorter pages only takes more round trips.
const LIST_PAGE_LENGTH: u64 = 1000;
/// The suffix lengths that usually contain an entry's metadata. Every server that takes over a
/// volume reads them, all from one shard, so they have little margin: see `journal/fleet.md`.
const METADATA_READ_BYTES: u64 = 8 << 10;
const INDEX_READ_BYTES: u64 = 64 << 10;
/// Limits the concurrent reads of metadata that exceeds those lengths.
const MAX_IN_FLIGHT_METADATA_BYTES: u32 = 16 << 20;
/// The volumes of a dead server are acquired within about this long of each other.
const CACHE_RETENTION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ClosedLog {
    volumes: BTreeMap<VolumeId, VolumeRecords>,
    damage: Option<Damage>,
    /// Separate, since a record of the tail can be older than one of a damaged entry.
    tail_damage: Option<Damage>,
    /// The unreadable entries whose volumes are known.
    summarized_damage: Vec<(ObjectError, EntrySummary)>,
    is_lossy: bool,
}

/// The last entry whose volumes are unknown: it is unreadable, and has no index or summary.
struct Damage {
    error: ObjectError,
    /// The volumes that have a record in a later entry.
    later_writers: BTreeSet<(VolumeId, Epoch)>,
}

impl ClosedLog {
    /// Returns the readable records of `volume` in `epoch`. Those up to
    /// [`Self::get_covered_sequence`] may be omitted.
    pub fn iterate_batches(
        &self,
        volume: VolumeId,
        epoch: Epoch,
    ) -> impl Iterator<Item = &PackedBatchRecord> {
        let records = self.volumes.get(&volume).into_iter().flat_map(|volume| &volume.records);
        records.map(|(_, record)| record).filter(move |record| record.epoch == epoch)
    }

    /// Returns a write that the manifest of `volume` covered during the read of this log.
    pub fn get_covered_sequence(&self, volume: VolumeId) -> WriteSequence {
        self.volumes.get(&volume).map(|volume| volume.covered_sequence).unwrap_or_default()
    }

    /// Reports whether no damage can hide the last record of `volume` in `epoch`, whose readable
    /// writes end at `sequence`. Any other missing record shows as a gap in the write sequence.
    pub fn has_last_batch(&self, volume: VolumeId, epoch: Epoch, sequence: WriteSequence) -> bool {
        let mut summaries = self.summarized_damage.iter().map(|(_, summary)| summary);
        self.iterate_damage().all(|damage| damage.later_writers.contains(&(volume, epoch)))
            && !summaries.any(|summary| summary.has_write_after(volume, sequence))
    }

    /// Returns unproven damage if there is any, since no recovery may rest on it.
    pub fn get_damage_error(&self) -> Option<ObjectError> {
        let errors = self.iterate_damage().map(|damage| &damage.error);
        let errors = errors.chain(self.summarized_damage.iter().map(|(error, _)| error));
        errors.min_by_key(|error| !error.is_unproven_damage()).cloned()
    }

    /// Reports whether an operator has accepted the loss of the log's last records.
    pub fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    fn is_intact(&self) -> bool {
        self.iterate_damage().next().is_none() && self.summarized_damage.is_empty()
    }

    fn iterate_damage(&self) -> impl Iterator<Item = &Damage> {
        self.damage.iter().chain(&self.tail_damage)
    }

    /// `errors` has the unreadable entries whose volumes are unknown, in log order.
    fn new(collector: RecordCollector, errors: Vec<(EntryNumber, ObjectError)>) -> Self {
        let mut log = Self { volumes: collector.finish(), ..Self::default() };
        for (number, error) in errors {
            log.append_damage(number, error);
        }
        log
    }

    fn append_tail(&mut self, tail: Self) {
        for (id, tail_records) in tail.volumes {
            let volume = self.volumes.entry(id).or_default();
            volume.covered_sequence = volume.covered_sequence.max(tail_records.covered_sequence);
            volume.records.extend(tail_records.records);
        }
        self.tail_damage = tail.damage;
    }

    fn append_damage(&mut self, number: EntryNumber, error: ObjectError) {
        let earlier_error = self.damage.take().map(|damage| damage.error);
        let error = earlier_error.filter(ObjectError::is_unproven_damage).unwrap_or(error);
        let later_writers = self.volumes.iter().flat_map(|(&id, volume)| {
            let later_entries = volume.last_entries.iter().filter(move |(_, last)| **last > number);
            later_entries.map(move |(&epoch, _)| (id, epoch))
        });
        self.damage = Some(Damage { error, later_writers: later_writers.collect() });
    }
}

type SharedRead = Shared<BoxFuture<'static, Result<Arc<ClosedLog>, ObjectError>>>;

/// Returns for how long after a read of the closed `state` its volumes must not change. Only a server
/// of format version 3 can reply under its lease alone, so that wait ends with their upgrade.
pub fn get_acquisition_delay(store: &Store, state: &LogState) -> Duration {
    match store.is_feature_active(Feature::PeerConfirmation) {
        true => Duration::ZERO,
        false => state.get_remaining_lease(),
    }
}

/// Lets the volumes that replay the same log share one read of it.
pub struct ClosedLogCache {
    runtime: Runtime,
    store: Store,
    reads: Arc<Mutex<BTreeMap<LogId, CachedLog>>>,
}

#[derive(Clone)]
struct CachedLog {
    read: SharedRead,
    /// Known once a caller has supplied the log's state.
    lease_expiry: Option<Instant>,
}

impl ClosedLogCache {
    pub fn new(runtime: Runtime, store: Store) -> Self {
        Self { runtime, store, reads: Arc::default() }
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// `state` must be closed or reclaimed. Returns the time from which its volumes may be acquired.
    pub fn prefetch(&self, log: LogId, state: LogState) -> Instant {
        self.start_read(log, Some(state)).lease_expiry.expect("the state was supplied")
    }

    /// Returns the result of a recent [`Self::prefetch`], which proves that `log` is closed.
    pub fn get_lease_expiry(&self, log: LogId) -> Option<Instant> {
        self.reads.lock().get(&log)?.lease_expiry
    }

    pub async fn read_log(&self, log: LogId) -> Result<Arc<ClosedLog>, ObjectError> {
        self.start_read(log, None).read.await
    }

    fn start_read(&self, log: LogId, state: Option<LogState>) -> CachedLog {
        let lease_expiry = state
            .as_ref()
            .map(|state| self.runtime.now() + get_acquisition_delay(&self.store, state));
        let mut reads = self.reads.lock();
        let cached = reads.entry(log).or_insert_with(|| {
            let store = self.store.clone();
            let read = async move {
                let state = match state {
                    Some(state) => state,
                    None => read_log_state(&store, log).await?.value,
                };
                read_closed_log(&store, log, &state).await.map(Arc::new)
            };
            let read = read.boxed().shared();
            let (runtime, reads, background_read) =
                (self.runtime.clone(), self.reads.clone(), read.clone());
            self.runtime.spawn_detached(async move {
                if background_read.await.is_ok_and(|log| log.is_intact()) {
                    runtime.sleep(CACHE_RETENTION).await;
                }
                reads.lock().remove(&log);
            });
            CachedLog { read, lease_expiry }
        });
        cached.lease_expiry = cached.lease_expiry.or(lease_expiry);
        cached.clone()
    }
}

/// Reads the records from the trim point to the end, and then the tail. A reclaimed log has none.
pub async fn read_closed_log(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<ClosedLog, ObjectError> {
    read_selected_records(store, log, state, RecordSelection::Uncovered).await
}

/// Returns the volumes that have a record in the closed `log`, or `None` if damage may hide some.
pub(crate) async fn list_logged_volumes(
    store: &Store,
    log: LogId,
    state: &LogState,
) -> Result<Option<Vec<VolumeId>>, ObjectError> {
    let closed_log = read_selected_records(store, log, state, RecordSelection::VolumeIds).await?;
    Ok(closed_log.is_intact().then(|| closed_log.volumes.into_keys().collect()))
}

async fn read_selected_records(
    store: &Store,
    log: LogId,
    state: &LogState,
    selection: RecordSelection,
) -> Result<ClosedLog, ObjectError> {
    // A volume whose records are all lost does not keep the log from being reclaimed.
    let is_lossy = state.get_tail().is_some_and(|tail| tail.is_lossy);
    let reclaimed_log = ClosedLog { is_lossy, ..ClosedLog::default() };
    let end = match state.phase {
        LogPhase::Closed { end } => end,
        LogPhase::Reclaimed => return Ok(reclaimed_log),
        phase => {
            let cause =
                DecodeError::Malformed(format!("expected a closed log, found phase {phase:?}"));
            return Err(ObjectError::Corrupt { key: keys::get_log_state_key(log), cause });
        }
    };
    let read_log_entries = async {
        match state.is_rebuilt {
            true => read_remaining_records(store, log, end, selection).await,
            false => read_records(store, log, state, end, selection).await,
        }
    };
    let tail_sizes =
        state.get_tail().filter(|_| !state.is_rebuilt).map(|tail| tail.iterate_entries().collect());
    let read_tail = read_entries(store, log, tail_sizes.unwrap_or_default(), selection);
    let (mut records, mut tail) = try_join(read_log_entries, read_tail).await?;
    if let Some(summary) = state.get_tail().and_then(|tail| tail.summary.clone()) {
        records.summarized_damage.extend(tail.damage.take().map(|damage| (damage.error, summary)));
    }
    records.append_tail(tail);
    if !records.is_intact() && read_log_state(store, log).await?.phase == LogPhase::Reclaimed {
        return Ok(reclaimed_log);
    }
    Ok(ClosedLog { is_lossy, ..records })
}

/// Reads the entries that exist in a log whose state has been rebuilt, and all of its tails, since
/// the damaged state may have selected any of them.
async fn read_remaining_records(
    store: &Store,
    log: LogId,
    end: EntryNumber,
    selection: RecordSelection,
) -> Result<ClosedLog, ObjectError> {
    Box::pin(restore_damaged_entries(store, log)).await?;
    let mut entry_sizes = list_pages(store, log, EntryNumber(0)..EntryNumber::MAX).await?;
    entry_sizes.retain(|number, _| !(end..EntryNumber::MIN_TAIL).contains(number));
    let mut closed_log = read_entries(store, log, entry_sizes, selection).await?;
    // An abandoned tail can have a gap that another one fills.
    for volume in closed_log.volumes.values_mut() {
        volume.records.sort_by_key(|(_, batch)| (batch.epoch, batch.previous_sequence));
    }
    closed_log.append_damage(EntryNumber::MAX, create_rebuilt_state_error(log));
    Ok(closed_log)
}

/// In a rebuilt log, only its copy distinguishes a lost entry from a trimmed one.
pub(crate) async fn restore_damaged_entries(store: &Store, log: LogId) -> Result<(), ObjectError> {
    let entry_sizes = &list_entries(store, log, EntryNumber(0)).await?;
    let prefix = keys::get_copy_key(&keys::get_log_entry_prefix(log));
    let copies = store.list_all(&prefix, None).await?;
    let restore = |(number, copy_size): (EntryNumber, u64)| async move {
        let is_damaged = match entry_sizes.get(&number) {
            // An entry can be truncated to the length of a seal.
            Some(&SEAL_LENGTH) => copy_size != SEAL_LENGTH && !has_seal(store, log, number).await?,
            Some(&size) => match read_entry_metadata(store, log, number, size, false).await {
                Err(error) if !error.is_damage() => return Err(error),
                result => result.is_err(),
            },
            None => copy_size != SEAL_LENGTH,
        };
        if is_damaged {
            restore_unsealed_entry(store, log, number).await?;
        }
        Ok(())
    };
    let copy_sizes = collect_entry_sizes(&copies, EntryNumber(0)..EntryNumber::MIN_TAIL);
    stream::iter(copy_sizes).map(restore).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await
}

/// Reads each entry of `entry_sizes`, and ignores their indexes.
async fn read_entries(
    store: &Store,
    log: LogId,
    entry_sizes: BTreeMap<EntryNumber, u64>,
    selection: RecordSelection,
) -> Result<ClosedLog, ObjectError> {
    let read_entry = |(number, size)| {
        read_entry_metadata(store, log, number, size, false).map(move |result| (number, result))
    };
    let mut reads = stream::iter(entry_sizes).map(read_entry).buffered(MAX_CONCURRENT_READS);
    let (mut collector, mut errors) = (RecordCollector::new(store, selection), Vec::new());
    while let Some((number, result)) = collector.await_next_entry(&mut reads).await {
        match result {
            Ok(metadata) => collector.insert_entry(number, metadata.batches),
            Err(error) if error.is_damage() => errors.push((number, error)),
            Err(error) => return Err(error),
        }
    }
    Ok(ClosedLog::new(collector, errors))
}

async fn read_records(
    store: &Store,
    log: LogId,
    state: &LogState,
    end: EntryNumber,
    selection: RecordSelection,
) -> Result<ClosedLog, ObjectError> {
    let numbers = state.trim_point..end;
    if numbers.is_empty() {
        return Ok(ClosedLog::default());
    }
    let ranges = state.list_untrimmed_ranges(end);
    let entry_sizes = list_entry_ranges(store, log, &ranges).await?;
    let has_index = |number: EntryNumber| number.0.is_multiple_of(state.index_interval);
    let budget = &Semaphore::new(MAX_IN_FLIGHT_METADATA_BYTES as usize);
    let read_entry = |number: EntryNumber| {
        let size = entry_sizes.get(&number).copied();
        async move {
            let result = match size {
                Some(size) => {
                    read_budgeted_metadata(store, log, number, size, has_index(number), budget)
                        .await
                }
                None => Err(ObjectError::Missing { key: keys::get_log_entry_key(log, number) }),
            };
            (number, result)
        }
    };
    let mut collector = RecordCollector::new(store, selection);
    let (mut collected_numbers, mut errors) = (BTreeSet::new(), BTreeMap::new());
    let mut summaries = state.summaries.clone();
    // The first round reads the indexes, and the last entries, which none is likely to list. It
    // ignores failures: the second round needs such an entry only if no index has listed it.
    let last_index = (end.0 - 1) - (end.0 - 1).checked_rem(state.index_interval).unwrap_or(0);
    let tail_start = EntryNumber(last_index.saturating_sub(state.index_interval / 4));
    let first_round: Vec<_> = entry_sizes
        .range(numbers.clone())
        .map(|(&number, _)| number)
        .filter(|&number| has_index(number) || number >= tail_start)
        .collect();
    let mut reads =
        stream::iter(first_round).map(read_entry).buffer_unordered(2 * MAX_CONCURRENT_READS);
    while let Some((number, result)) = collector.await_next_entry(&mut reads).await {
        if let Ok(metadata) = result {
            summaries.extend(metadata.summaries);
            for (number, batches) in metadata.index.into_iter().chain([(number, metadata.batches)])
            {
                if number < end && !state.is_trimmed(number) && collected_numbers.insert(number) {
                    collector.insert_entry(number, batches);
                }
            }
        }
    }
    let second_round: Vec<_> = (ranges
        .iter()
        .flat_map(|range| range.start.iterate_until(range.end)))
    .filter(|number| !collected_numbers.contains(number) || !entry_sizes.contains_key(number))
    .collect();
    let read_or_restore_entry = |number| async move {
        match read_entry(number).await {
            (_, Err(error)) if error.is_damage() => {
                (number, restore_entry(store, log, number).await.and_then(|it| it.ok_or(error)))
            }
            result => result,
        }
    };
    let mut reads = stream::iter(second_round)
        .map(read_or_restore_entry)
        .buffer_unordered(MAX_CONCURRENT_READS);
    while let Some((number, result)) = collector.await_next_entry(&mut reads).await {
        if let Err(error @ (ObjectError::NewerFormat { .. } | ObjectError::Store(_))) = result {
            return Err(error);
        }
        summaries.extend(result.iter().flat_map(|metadata| metadata.summaries.clone()));
        match result {
            _ if collected_numbers.contains(&number) => {}
            Ok(metadata) => collector.insert_entry(number, metadata.batches),
            Err(error) => drop(errors.insert(number, error)),
        }
    }

    let mut summaries = BTreeMap::from_iter(summaries.into_iter().map(|it| (it.number, it)));
    let (mut summarized_damage, mut unsummarized_errors) = (Vec::new(), Vec::new());
    for (number, error) in errors {
        match summaries.remove(&number) {
            Some(summary) => summarized_damage.push((error, summary)),
            None => unsummarized_errors.push((number, error)),
        }
    }
    Ok(ClosedLog { summarized_damage, ..ClosedLog::new(collector, unsummarized_errors) })
}

/// Returns the size of each entry and seal from `start` on, excluding tails.
pub async fn list_entries(
    store: &Store,
    log: LogId,
    start: EntryNumber,
) -> Result<BTreeMap<EntryNumber, u64>, ObjectError> {
    list_pages(store, log, start..EntryNumber::MIN_TAIL).await
}

/// Like [`list_entries`] for a known end, which lets it request the pages concurrently.
async fn list_entry_ranges(
    store: &Store,
    log: LogId,
    ranges: &[Range<EntryNumber>],
) -> Result<BTreeMap<EntryNumber, u64>, ObjectError> {
    let pages = Vec::from_iter(ranges.iter().flat_map(|numbers| {
        let starts =
            (numbers.start.0..numbers.end.0).step_by(LIST_PAGE_LENGTH as usize).map(EntryNumber);
        starts.map(|start| start..numbers.end.min(start.add_entries(LIST_PAGE_LENGTH)))
    }));
    let list = |numbers| list_pages(store, log, numbers);
    stream::iter(pages).map(list).buffer_unordered(MAX_CONCURRENT_READS).try_concat().await
}

/// Continues until a page reaches the end of `numbers` or the log's state, which follows all
/// entries. So a listing that ends early is not taken for missing entries.
pub(crate) async fn list_pages(
    store: &Store,
    log: LogId,
    numbers: Range<EntryNumber>,
) -> Result<BTreeMap<EntryNumber, u64>, ObjectError> {
    let [start_after, last_key] =
        [numbers.start, numbers.end].map(|number| get_previous_entry_key(log, number));
    let (start_after, last_key) = (start_after.as_deref(), last_key.as_deref());
    let (prefix, state_key) = (&keys::get_log_prefix(log), &keys::get_log_state_key(log));
    let objects = store.list_range_with_known_key(prefix, start_after, last_key, state_key).await?;
    Ok(collect_entry_sizes(&objects, numbers))
}

pub(crate) fn get_previous_entry_key(log: LogId, number: EntryNumber) -> Option<String> {
    Some(keys::get_log_entry_key(log, EntryNumber(number.0.checked_sub(1)?)))
}

/// An entry within `numbers` that the result lacks does not exist.
fn collect_entry_sizes(
    listing: &CompleteListing,
    numbers: Range<EntryNumber>,
) -> BTreeMap<EntryNumber, u64> {
    parse_entry_sizes(listing.iter(), numbers)
}

/// Returns the sizes of the entries within `numbers` in a listing of entries or of their copies.
pub(crate) fn parse_entry_sizes<'a>(
    objects: impl Iterator<Item = &'a ListedObject>,
    numbers: Range<EntryNumber>,
) -> BTreeMap<EntryNumber, u64> {
    let get_size = |object: &ListedObject| match keys::parse_object_key(keys::get_original_key(
        &object.key,
    ))? {
        ObjectId::LogEntry { number, .. } => Some((number, object.size_bytes)),
        ObjectId::Segment(_) => None,
    };
    objects.filter_map(get_size).filter(|(number, _)| numbers.contains(number)).collect()
}

/// Reads the end of an entry. If that is too short, reads the length that its trailer states. If
/// it is damaged, reads the whole entry.
pub async fn read_entry_metadata(
    store: &Store,
    log: LogId,
    number: EntryNumber,
    size_bytes: u64,
    has_index: bool,
) -> Result<EntryMetadata, ObjectError> {
    let budget = Semaphore::new(MAX_IN_FLIGHT_METADATA_BYTES as usize);
    read_budgeted_metadata(store, log, number, size_bytes, has_index, &budget).await
}

/// Like [`read_entry_metadata`]. A read of the stated length holds a permit of `budget` for each byte.
async fn read_budgeted_metadata(
    store: &Store,
    log: LogId,
    number: EntryNumber,
    size_bytes: u64,
    has_index: bool,
    budget: &Semaphore,
) -> Result<EntryMetadata, ObjectError> {
    let key = &keys::get_log_entry_key(log, number);
    let read_suffix = |length: u64| async move {
        let range = size_bytes.saturating_sub(length)..size_bytes.max(1);
        let suffix = store
            .get_range(key, range)
            .await?
            .ok_or_else(|| ObjectError::Missing { key: key.clone() })?;
        EntryMetadata::decode_suffix(key, &suffix)
            .map_err(|cause| ObjectError::from_decode_error(key.clone(), cause))
    };
    let mut result =
        read_suffix(if has_index { INDEX_READ_BYTES } else { METADATA_READ_BYTES }).await;
    if let Err(ObjectError::Corrupt {
        cause: DecodeError::Truncated { expected_length, .. }, ..
    }) = result
    {
        let length = expected_length as u64;
        let charged_bytes = length.min(size_bytes).min(MAX_IN_FLIGHT_METADATA_BYTES.into());
        let _permit = budget.acquire_many(charged_bytes as u32).await;
        result = read_suffix(length).await;
    }
    match result {
        Err(ObjectError::Corrupt { .. }) => {
            let read = store.get_decoded(key, |bytes| EntryMetadata::decode_suffix(key, bytes));
            let entry = read.await?.ok_or_else(|| ObjectError::Missing { key: key.clone() })?;
            entry.value.map_err(|cause| ObjectError::from_decode_error(key.clone(), cause))
        }
        result => result,
    }
}
