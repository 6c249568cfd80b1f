//! The memory caches.
//!
//! Whole extents (fetched ranges, uploaded segments, log entries) pass through queues, without a
//! copy. A block that a small read uses is copied into a separate scan-resistant cache, so it
//! outlives its extent without pinning the extent's buffer.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::RwLock;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use snapdisk_format::page::Page;
use snapdisk_format::{Location, ObjectId};

use super::extent::{Extent, ExtentQueue};

/// The approximate size of an entry's key, index slot and allocation headers.
const ENTRY_OVERHEAD: u64 = 192;
/// Fixed, because the library's default depends on the CPU count.
const SHARD_COUNT: usize = 16;
const TYPICAL_ENTRY_BYTES: u64 = 2048;

#[derive(Clone)]
struct Weighted<V> {
    value: V,
    weight: u64,
}

#[derive(Clone)]
struct StoredWeight;

impl<V> Weighter<Location, Weighted<V>> for StoredWeight {
    fn weight(&self, _: &Location, entry: &Weighted<V>) -> u64 {
        entry.weight
    }
}

/// An S3-FIFO cache that is bounded in bytes.
struct LocationCache<V>(Cache<Location, Weighted<V>, StoredWeight, FixedState>);

impl<V: Clone> LocationCache<V> {
    fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARD_COUNT)
            .weight_capacity(capacity_bytes.max(1))
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .build()
            .expect("both capacities are set");
        let lifecycle = DefaultLifecycle::default();
        Self(Cache::with_options(options, StoredWeight, FixedState::default(), lifecycle))
    }

    fn get_value(&self, location: Location) -> Option<V> {
        self.0.get(&location).map(|entry| entry.value)
    }

    fn insert_value(&self, location: Location, value: V, size_bytes: usize) {
        self.0.insert(location, Weighted { value, weight: size_bytes as u64 + ENTRY_OVERHEAD });
    }
}

/// Returns the memory that an extent with `bytes` occupies.
pub(super) fn get_weight(bytes: &Bytes) -> u64 {
    bytes.len() as u64 + ENTRY_OVERHEAD
}

struct MemoryQueue {
    extents: ExtentQueue<Bytes>,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl MemoryQueue {
    fn new(capacity_bytes: u64) -> RwLock<Self> {
        RwLock::new(Self { extents: ExtentQueue::default(), used_bytes: 0, capacity_bytes })
    }

    /// Returns the evicted buffers, so that the caller can free them outside its lock.
    fn insert_extent(&mut self, Extent { location, bytes }: Extent) -> Vec<Bytes> {
        if get_weight(&bytes) > self.capacity_bytes || self.extents.find_extent(location).is_some()
        {
            return Vec::new();
        }
        self.used_bytes += get_weight(&bytes);
        self.extents.push_extent(location, bytes);
        self.evict_extents()
    }

    fn evict_extents(&mut self) -> Vec<Bytes> {
        let mut evicted = Vec::new();
        while self.used_bytes > self.capacity_bytes
            && let Some(oldest) = self.extents.pop_oldest()
        {
            self.used_bytes -= get_weight(&oldest);
            evicted.push(oldest);
        }
        evicted
    }
}

/// The division of the memory budget, in bytes.
#[derive(Clone, Copy)]
pub(super) struct MemoryCapacities {
    pages: u64,
    blocks: u64,
    pub(super) segment_extents: u64,
    pub(super) log_extents: u64,
}

impl MemoryCapacities {
    pub(super) fn new(total_bytes: u64, has_disk: bool) -> Self {
        let sixteenth = total_bytes / 16;
        // With a disk, a log entry needs memory only until it has been written there.
        let (log_share, block_share) = if has_disk { (1, 4) } else { (3, 2) };
        Self {
            pages: 3 * sixteenth,
            blocks: block_share * sixteenth,
            segment_extents: 8 * sixteenth,
            log_extents: log_share * sixteenth,
        }
    }
}

pub(super) struct MemoryCache {
    pub(super) capacities: MemoryCapacities,
    pages: LocationCache<Arc<dyn Any + Send + Sync>>,
    blocks: LocationCache<Arc<[u8]>>,
    segment_extents: RwLock<MemoryQueue>,
    /// Separate, because log entries arrive fast and are dead after the next checkpoint.
    log_extents: RwLock<MemoryQueue>,
}

impl MemoryCache {
    pub(super) fn new(capacities: MemoryCapacities) -> Self {
        Self {
            capacities,
            pages: LocationCache::new(capacities.pages),
            blocks: LocationCache::new(capacities.blocks),
            segment_extents: MemoryQueue::new(capacities.segment_extents),
            log_extents: MemoryQueue::new(capacities.log_extents),
        }
    }

    /// The field `capacities` keeps the configured values, from which readahead is planned.
    pub(super) fn resize(&self, capacities: MemoryCapacities) {
        self.pages.0.set_capacity(capacities.pages.max(1));
        self.blocks.0.set_capacity(capacities.blocks.max(1));
        for (queue, capacity_bytes) in [
            (&self.segment_extents, capacities.segment_extents),
            (&self.log_extents, capacities.log_extents),
        ] {
            queue.write().capacity_bytes = capacity_bytes;
            let evicted = queue.write().evict_extents();
            drop(evicted);
        }
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        let queues = [&self.segment_extents, &self.log_extents];
        let extent_bytes: u64 = queues.iter().map(|queue| queue.read().used_bytes).sum();
        self.pages.0.weight() + self.blocks.0.weight() + extent_bytes
    }

    pub(super) fn get_page<P: Page + Send + Sync + 'static>(
        &self,
        location: Location,
    ) -> Option<Arc<P>> {
        self.pages.get_value(location)?.downcast().ok()
    }

    pub(super) fn contains_page(&self, location: Location) -> bool {
        self.pages.0.contains_key(&location)
    }

    pub(super) fn insert_page<P: Page + Send + Sync + 'static>(
        &self,
        location: Location,
        page: Arc<P>,
    ) {
        let size_bytes = size_of::<P>() + page.get_heap_size();
        self.pages.insert_value(location, page, size_bytes);
    }

    pub(super) fn get_block(&self, location: Location) -> Option<Arc<[u8]>> {
        self.blocks.get_value(location)
    }

    pub(super) fn insert_block(&self, location: Location, bytes: &[u8]) {
        self.blocks.insert_value(location, bytes.into(), bytes.len());
    }

    pub(super) fn contains_block(&self, location: Location) -> bool {
        self.blocks.0.contains_key(&location)
    }

    pub(super) fn find_extent(&self, location: Location) -> Option<Extent> {
        self.iterate_queues(location).find_map(|queue| {
            let queue = queue.read();
            let (location, bytes) = queue.extents.find_extent(location)?;
            Some(Extent { location, bytes: bytes.clone() })
        })
    }

    pub(super) fn list_segment_extents(&self, object: ObjectId) -> Vec<Location> {
        self.segment_extents.read().extents.list_extents(object).map(|entry| entry.0).collect()
    }

    /// The extent's bytes must not be a slice of a larger buffer.
    pub(super) fn insert_extent(&self, extent: Extent) {
        let evicted = self.get_queue(extent.location).write().insert_extent(extent);
        drop(evicted);
    }

    pub(super) fn insert_log_window(&self, extent: Extent) {
        let evicted = self.segment_extents.write().insert_extent(extent);
        drop(evicted);
    }

    pub(super) fn invalidate_location(&self, location: Location) {
        self.blocks.0.remove(&location);
        for queue in self.iterate_queues(location) {
            queue.write().extents.invalidate_location(location);
        }
    }

    /// Returns the queues that can contain `location`.
    fn iterate_queues(&self, location: Location) -> impl Iterator<Item = &RwLock<MemoryQueue>> {
        let is_logged = matches!(location.object, ObjectId::LogEntry { .. });
        is_logged.then_some(&self.log_extents).into_iter().chain([&self.segment_extents])
    }

    fn get_queue(&self, location: Location) -> &RwLock<MemoryQueue> {
        match location.object {
            ObjectId::Segment(_) => &self.segment_extents,
            ObjectId::LogEntry { .. } => &self.log_extents,
        }
    }
}
