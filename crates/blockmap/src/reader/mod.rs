//! The read path below the write buffer: map lookups, readahead and prefetching.

mod neighborhood;
mod readahead;
pub mod rejection;
mod snapshot;
#[cfg(test)]
mod tests;
mod working_set;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use snapdisk_format::envelope::Record;
use snapdisk_format::root::{Root, RootPage};
use snapdisk_format::working_set::WorkingSet;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Location, VolumeId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Instant, Task, Watch};
use tokio::sync::Semaphore;

use self::neighborhood::ClusterDetector;
use self::readahead::{ReadPattern, StreamDetector};
pub use self::snapshot::SnapshotReader;
use self::working_set::WorkingSetRecorder;
use crate::map::{PageAccess, find_blocks, visit_blocks};
use crate::object_cache::{ObjectCache, PrefetchKind, ReadSource};

/// Enough for 2 GiB/s at a latency of 50 ms.
const MAX_READAHEAD_BYTES: u64 = 128 << 20;
/// A prefetch plans its GETs for this many blocks at a time. The blocks of a fragmented range are
/// adjacent in their segments, so a longer step needs fewer GETs, but more memory.
const PREFETCH_STEP_BLOCK_COUNT: u64 = 32 << 10;
const PREFETCH_STEP_CONCURRENCY: usize = 2;
/// The map pages are read this many steps further ahead than the blocks. Otherwise each step would
/// take two round trips, which halves the throughput.
const PAGE_LOOKAHEAD_STEP_COUNT: u64 = 4;
/// Further readahead and neighborhood prefetches of the volume are skipped.
const MAX_PREFETCH_TASK_COUNT: usize = 96;
/// The delay from a read to saving the working set. It grows with each save.
const INITIAL_SAVE_DELAY: Duration = Duration::from_secs(10);
const MAX_SAVE_DELAY: Duration = Duration::from_secs(600);
const SAVE_DELAY_GROWTH: u32 = 6;

/// Reads the roots of one open volume, and learns from its access pattern.
#[derive(Clone)]
pub struct VolumeReader(Arc<Shared>);

struct Shared {
    object_cache: ObjectCache,
    /// The volume whose working set this reader records.
    volume: Option<VolumeId>,
    /// The volume whose working set is prefetched if `volume` has none.
    origin: Option<VolumeId>,
    prefetch_tasks: Arc<Semaphore>,
    /// Cancels the prefetch tasks.
    is_dropped: Arc<Watch<bool>>,
    state: Mutex<State>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.is_dropped.update(|is_dropped| *is_dropped = true);
    }
}

struct State {
    streams: StreamDetector,
    clusters: ClusterDetector,
    working_set: WorkingSetRecorder,
    save_delay: Duration,
    /// Dropping the reader cancels it.
    save_task: Option<Task<()>>,
    is_save_scheduled: bool,
}

impl VolumeReader {
    /// `origin` is the volume that `volume` was forked from.
    pub fn new(object_cache: ObjectCache, volume: VolumeId, origin: Option<VolumeId>) -> Self {
        Self::create_reader(object_cache.assign_volume(volume), Some(volume), origin)
    }

    /// Returns the view whose GETs count against this volume's share.
    pub fn get_object_cache(&self) -> &ObjectCache {
        &self.0.object_cache
    }

    fn create_reader(
        object_cache: ObjectCache,
        volume: Option<VolumeId>,
        origin: Option<VolumeId>,
    ) -> Self {
        let readahead_bytes = object_cache.get_readahead_capacity().min(MAX_READAHEAD_BYTES);
        let state = Mutex::new(State {
            streams: StreamDetector::new(readahead_bytes),
            clusters: ClusterDetector::new(
                object_cache.get_prefetch_capacity() / BLOCK_SIZE as u64,
            ),
            working_set: WorkingSetRecorder::default(),
            save_delay: INITIAL_SAVE_DELAY,
            save_task: None,
            is_save_scheduled: false,
        });
        let prefetch_tasks = Arc::new(Semaphore::new(MAX_PREFETCH_TASK_COUNT));
        let is_dropped = Arc::default();
        Self(Arc::new(Shared { object_cache, volume, origin, prefetch_tasks, is_dropped, state }))
    }

    /// Reads the ascending, disjoint `ranges` of one request. Block `i` goes to
    /// `output[(i - first_block) * BLOCK_SIZE..]`, and an unmapped block leaves `output` as it is.
    pub async fn read(
        &self,
        root: &Root,
        ranges: &[Range<BlockIndex>],
        first_block: BlockIndex,
        output: &mut [u8],
    ) -> Result<(), ObjectError> {
        let (Some(first), Some(last)) = (ranges.first(), ranges.last()) else { return Ok(()) };
        if root.page.is_none() || first.start >= last.end {
            return Ok(());
        }
        let object_cache = &self.0.object_cache;
        let started_at = object_cache.get_runtime().now();
        let was_prefetching = self.is_prefetching();
        let pattern = self.record_read(first.start..last.end, started_at);
        if let ReadPattern::Sequential { ref step, expected_step_count } = pattern {
            let kind = PrefetchKind::Readahead { expected_step_count };
            self.spawn_prefetch(root, step.clone(), kind);
        }
        let blocks = find_blocks(object_cache, root, ranges).await?;
        let source = object_cache.read_blocks_with_source(&blocks, first_block, output).await?;
        if pattern != ReadPattern::Random && !blocks.is_empty() {
            let stored_bytes: u64 = blocks.iter().map(|block| u64::from(block.1.length)).sum();
            let streams = &mut self.0.state.lock().streams;
            streams.set_stored_block_length(stored_bytes / blocks.len() as u64);
            if source == ReadSource::Store {
                streams.report_miss(first.start);
            }
            if source != ReadSource::Disk {
                object_cache.record_sequential_read(last.end - first.start, started_at);
            }
        } else if source == ReadSource::Store {
            self.record_miss(root, first.start, started_at, was_prefetching);
        }
        Ok(())
    }

    /// Forgets when the recent misses ended. Call it for a read that has waited in the server for other reads,
    /// whose miss would otherwise seem to depend on theirs, and cause a large prefetch.
    pub fn clear_miss_history(&self) {
        self.0.state.lock().clusters.clear_dependencies();
    }

    /// Returns the maximal ascending ranges of mapped blocks within `range`.
    pub async fn get_mapped_ranges(
        &self,
        root: &Root,
        range: Range<BlockIndex>,
    ) -> Result<Vec<Range<BlockIndex>>, ObjectError> {
        let mut ranges: Vec<Range<BlockIndex>> = Vec::new();
        let mut visit = |block, _| match ranges.last_mut() {
            Some(last) if last.end == block => last.end += 1,
            _ => ranges.push(block..block + 1),
        };
        visit_blocks(&self.0.object_cache, root, &[range], PageAccess::Demand, &mut visit).await?;
        Ok(ranges)
    }

    /// Fetches `range` into the caches, or as much of its start as they can hold.
    pub async fn prefetch(&self, root: &Root, range: Range<BlockIndex>) {
        let object_cache = &self.0.object_cache;
        let max_end = range.start + object_cache.get_prefetch_capacity() / BLOCK_SIZE as u64;
        let range = range.start..range.end.min(max_end);
        prefetch_range(object_cache, root, range, PrefetchKind::Requested).await;
    }

    /// Fetches the root page and the recorded working set.
    pub async fn prefetch_working_set(&self, root: &Root) {
        self.prefetch_hinted_blocks(root, self.0.volume).await;
    }

    /// Like [`Self::prefetch_working_set`], for a volume that no server has read from.
    pub async fn prefetch_inherited_working_set(&self, root: &Root) {
        self.prefetch_hinted_blocks(root, None).await;
    }

    async fn prefetch_hinted_blocks(&self, root: &Root, volume: Option<VolumeId>) {
        let Some(location) = root.page else { return };
        let Shared { object_cache, origin, state, .. } = &*self.0;
        let load_hint = |volume: Option<VolumeId>| {
            OptionFuture::from(volume.map(|volume| load_working_set(object_cache, volume)))
        };
        let (own_hint, origin_hint, _) = futures::join!(
            load_hint(volume),
            load_hint(*origin),
            object_cache.load_page::<RootPage>(location)
        );
        let own_hint = own_hint.flatten();
        let is_inherited = own_hint.is_none();
        if let Some(hint) = own_hint.or(origin_hint.flatten()) {
            object_cache.get_runtime().mark_coverage("working_set_prefetched");
            let ranges = state.lock().working_set.load_hint(hint, is_inherited);
            prefetch_ranges(object_cache, root, &ranges, PrefetchKind::WorkingSet).await;
        }
    }

    /// Stores the working set, unless it has hardly changed. The reader also does so by itself,
    /// but rarely, so call this before releasing the volume.
    pub async fn save_working_set(&self) {
        let hint = self.0.state.lock().working_set.take_changed_hint();
        store_working_set(&self.0.object_cache, self.0.volume.zip(hint)).await;
    }

    fn record_read(&self, blocks: Range<BlockIndex>, now: Instant) -> ReadPattern {
        let mut state = self.0.state.lock();
        let get_server_rate = || self.0.object_cache.get_sequential_rate();
        let pattern = state.streams.record_read(&blocks, now, get_server_rate);
        if pattern != ReadPattern::Random {
            state.working_set.record_stream_read(&blocks);
        } else if self.0.volume.is_some() {
            state.working_set.record_read(&blocks);
            if !std::mem::replace(&mut state.is_save_scheduled, true) {
                state.save_task = Some(self.spawn_delayed_save(state.save_delay));
            }
        }
        pattern
    }

    fn is_prefetching(&self) -> bool {
        self.0.prefetch_tasks.available_permits() < MAX_PREFETCH_TASK_COUNT
    }

    /// `was_prefetching` is whether a prefetch was in progress at `started_at`.
    fn record_miss(
        &self,
        root: &Root,
        block: BlockIndex,
        started_at: Instant,
        was_prefetching: bool,
    ) {
        let runtime = self.0.object_cache.get_runtime();
        let mut state = self.0.state.lock();
        if !was_prefetching && !self.is_prefetching() {
            state.clusters.report_lost_block(block);
        }
        for range in state.clusters.record_miss(block, started_at..runtime.now()) {
            runtime.mark_coverage("neighborhood_prefetched");
            self.spawn_prefetch(root, range, PrefetchKind::Neighborhood);
        }
    }

    fn spawn_delayed_save(&self, delay: Duration) -> Task<()> {
        let (reader, object_cache) = (Arc::downgrade(&self.0), self.0.object_cache.clone());
        self.0.object_cache.get_runtime().spawn(async move {
            object_cache.get_runtime().sleep(delay).await;
            let hint = reader.upgrade().and_then(|reader| {
                let mut state = reader.state.lock();
                let hint = state.working_set.take_changed_hint()?;
                state.save_delay = (delay * SAVE_DELAY_GROWTH).min(MAX_SAVE_DELAY);
                reader.volume.zip(Some(hint))
            });
            store_working_set(&object_cache, hint).await;
            if let Some(reader) = reader.upgrade() {
                reader.state.lock().is_save_scheduled = false;
            }
        })
    }

    fn spawn_prefetch(&self, root: &Root, range: Range<BlockIndex>, kind: PrefetchKind) {
        if range.is_empty() {
            return;
        }
        let Ok(permit) = self.0.prefetch_tasks.clone().try_acquire_owned() else { return };
        let Some(shared_permit) = self.0.object_cache.try_reserve_prefetch_task() else { return };
        let (object_cache, root) = (self.0.object_cache.clone(), root.clone());
        let prefetch = async move {
            let lookahead_count = match kind {
                PrefetchKind::Readahead { .. } => {
                    PAGE_LOOKAHEAD_STEP_COUNT * (range.end - range.start)
                }
                _ => 0,
            };
            let lookahead = range.end..range.end + lookahead_count;
            futures::join!(
                prefetch_range(&object_cache, &root, range, kind),
                prefetch_pages(
                    &object_cache,
                    &root,
                    std::slice::from_ref(&lookahead),
                    kind,
                    |_| {}
                )
            );
            drop((permit, shared_permit));
        };
        let is_dropped = self.0.is_dropped.clone();
        let prefetch = async move {
            tokio::select! {
                biased;
                () = is_dropped.wait_until(|is_dropped| *is_dropped) => {}
                () = prefetch => {}
            }
        };
        let runtime = self.0.object_cache.get_runtime();
        match kind {
            // Hundreds of MiB at once would delay the commits of other volumes.
            PrefetchKind::Neighborhood => runtime.spawn_background(prefetch).forget(),
            _ => runtime.spawn_detached(prefetch),
        }
    }
}

async fn prefetch_range(
    object_cache: &ObjectCache,
    root: &Root,
    range: Range<BlockIndex>,
    kind: PrefetchKind,
) {
    let starts = (range.start.0..range.end.0).step_by(PREFETCH_STEP_BLOCK_COUNT as usize);
    let starts = stream::iter(starts.map(BlockIndex));
    let prefetch_step = |start: BlockIndex| {
        let step = start..range.end.min(start + PREFETCH_STEP_BLOCK_COUNT);
        async move { prefetch_ranges(object_cache, root, &[step], kind).await }
    };
    starts.for_each_concurrent(PREFETCH_STEP_CONCURRENCY, prefetch_step).await;
}

async fn prefetch_ranges(
    object_cache: &ObjectCache,
    root: &Root,
    ranges: &[Range<BlockIndex>],
    kind: PrefetchKind,
) {
    let mut locations = Vec::new();
    prefetch_pages(object_cache, root, ranges, kind, |location| locations.push(location)).await;
    object_cache.prefetch_locations(&locations, kind).await;
}

/// Loads the pages that map `ranges`, and calls `visit` with the location of each block.
async fn prefetch_pages(
    object_cache: &ObjectCache,
    root: &Root,
    ranges: &[Range<BlockIndex>],
    kind: PrefetchKind,
    mut visit: impl FnMut(Location) + Send,
) {
    let (access, visit) = (PageAccess::Prefetch(kind), &mut |_, location| visit(location));
    // The root may have been replaced and collected. A read that needs a bad page reports it.
    if let Err(error) = visit_blocks(object_cache, root, ranges, access, visit).await {
        tracing::debug!(%error, "a prefetch could not read the block map");
    }
}

async fn load_working_set(object_cache: &ObjectCache, volume: VolumeId) -> Option<WorkingSet> {
    let key = keys::get_working_set_key(volume);
    WorkingSet::decode(&key, &object_cache.get_store().get(&key).await.ok()??.bytes).ok()
}

async fn store_working_set(object_cache: &ObjectCache, hint: Option<(VolumeId, WorkingSet)>) {
    let Some((volume, hint)) = hint else { return };
    let key = keys::get_working_set_key(volume);
    if let Err(error) = object_cache.get_store().put_hint(&key, hint.encode(&key)).await {
        tracing::warn!(%error, "the working set was not saved");
    }
}
