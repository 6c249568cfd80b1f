//! One ring of the disk cache: its index, its write queue and its writer.
//!
//! The writer overwrites the oldest extents. It first copies their chunks that were read since they
//! were written to the ring's head, so data that nobody reads evicts no data that is in use.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use parking_lot::{Mutex, RwLock};
use snapdisk_format::{Location, ObjectId};
use snapdisk_runtime::{Disk, Instant, Runtime, Task};
use tokio::sync::Notify;

use super::disk_layout::{DirectoryEntry, ENTRY_LENGTH, RingLayout};
use super::extent::{Extent, ExtentQueue};
use super::memory::get_weight;
use super::read_chunks::ReadChunks;
use super::statistics::Counters;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_READ_ENTRY_COUNT: u64 = 1024;
const MIN_QUEUE_BYTES: u64 = 16 << 20;
/// The disk is busy while more than this fraction of the write queue is in use, unless that is a
/// burst: the queue was empty within `MAX_BURST_DURATION`.
const BUSY_QUEUE_DIVISOR: u64 = 4;
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
const URGENCY_DURATION: Duration = Duration::from_secs(1);
/// Shorter extents are concatenated into one write.
const MAX_CONCATENATED_BYTES: u64 = 256 << 10;
/// Bounds the memory of the chunks that wait for their copy. One write evicts less, unless the
/// directory is full of much shorter extents.
const MAX_RETAINED_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub(super) struct DiskContext {
    pub(super) runtime: Runtime,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) counters: Arc<Counters>,
}

/// Where an extent is in the cache file.
#[derive(Clone, Copy)]
pub(super) struct DiskAddress {
    pub(super) extent: Location,
    pub(super) file_offset: u64,
}

#[derive(Default)]
struct WriteQueue {
    extents: VecDeque<Extent>,
    used_bytes: u64,
    last_empty_at: Instant,
    /// Until then, the writes have normal priority.
    urgent_until: Instant,
}

impl WriteQueue {
    fn pop_oldest(&mut self) -> Option<Extent> {
        self.extents.pop_front().inspect(|extent| self.used_bytes -= get_weight(&extent.bytes))
    }
}

struct StoredExtent {
    /// In the data area.
    position: u64,
    read_chunks: ReadChunks,
}

impl StoredExtent {
    fn new(position: u64) -> Self {
        Self { position, read_chunks: ReadChunks::default() }
    }
}

struct RingState {
    layout: RingLayout,
    index: RwLock<ExtentQueue<StoredExtent>>,
    queue: Mutex<WriteQueue>,
    has_queued_extent: Notify,
    has_dequeued_extent: Notify,
}

impl RingState {
    /// Evicts what `entry_count` further entries that end at `end_position` overwrite. Returns the
    /// parts of it that have been read.
    fn evict_overwritten(&self, end_position: u64, entry_count: usize) -> Vec<DiskAddress> {
        let (mut index, mut read_parts) = (self.index.write(), Vec::new());
        while let Some((extent, oldest)) = index.get_oldest()
            && ((index.get_entry_count() + entry_count) as u64 > self.layout.entry_count
                || oldest.position + self.layout.data_length < end_position)
        {
            let file_offset = self.layout.get_data_offset(oldest.position);
            read_parts.extend(oldest.read_chunks.list_read_parts(*extent).map(|part| {
                let file_offset = file_offset + u64::from(part.offset - extent.offset);
                DiskAddress { extent: part, file_offset }
            }));
            index.pop_oldest();
        }
        read_parts
    }
}

pub(super) struct Ring {
    state: Arc<RingState>,
    queue_capacity: u64,
    _writer: Task<()>,
}

impl Ring {
    /// `memory_capacity` is that of the memory queue that receives the same extents. The write
    /// queue has the same capacity and also drops its oldest extent. So it absorbs a burst of
    /// that size, but its buffers are those that the memory holds anyway.
    pub(super) async fn open(
        context: DiskContext,
        layout: RingLayout,
        memory_capacity: u64,
    ) -> Self {
        let (index, queue, has_queued_extent, has_dequeued_extent) = Default::default();
        let state =
            Arc::new(RingState { layout, index, queue, has_queued_extent, has_dequeued_extent });
        let runtime = context.runtime.clone();
        let (next_sequence, next_position, retained) = Default::default();
        let mut writer =
            RingWriter { context, state: state.clone(), next_sequence, next_position, retained };
        writer.recover_index().await;
        let queue_capacity = memory_capacity.max(MIN_QUEUE_BYTES);
        // For each dropped log entry, the checkpoint of each of its volumes sends a GET. That costs far
        // more than the write, so the writer has normal priority. Only its writes of segments have less.
        let writer = runtime.spawn_background_until(Instant::default(), writer.run());
        Self { state, queue_capacity, _writer: writer }
    }

    pub(super) fn get_capacity(&self) -> u64 {
        self.state.layout.data_length
    }

    /// Queues `extent` for writing. Returns the bytes that were dropped instead of written.
    pub(super) fn insert_extent(&self, extent: Extent, now: Instant) -> usize {
        if extent.bytes.len() as u64 > self.get_capacity() {
            return extent.bytes.len();
        }
        let mut queue = self.state.queue.lock();
        if queue.extents.is_empty() {
            queue.last_empty_at = now;
        }
        queue.used_bytes += get_weight(&extent.bytes);
        queue.extents.push_back(extent);
        let mut dropped_bytes = 0;
        while queue.used_bytes > self.queue_capacity && queue.extents.len() > 1 {
            dropped_bytes += queue.pop_oldest().map_or(0, |oldest| oldest.bytes.len());
        }
        self.state.has_queued_extent.notify_one();
        dropped_bytes
    }

    /// Gives the writes normal priority for a while. Without `is_forced`, only if they fall behind.
    pub(super) fn raise_write_priority(&self, now: Instant, is_forced: bool) {
        if is_forced || self.is_busy(now) {
            self.state.queue.lock().urgent_until = now + URGENCY_DURATION;
        }
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        let queue = self.state.queue.lock();
        queue.used_bytes > self.queue_capacity / BUSY_QUEUE_DIVISOR
            && now - queue.last_empty_at > MAX_BURST_DURATION
    }

    /// Waits until the queue has space for `length` bytes, or is empty.
    pub(super) async fn wait_for_queue_space(&self, length: u64) {
        loop {
            let dequeued = self.state.has_dequeued_extent.notified();
            if self.state.queue.lock().used_bytes <= self.queue_capacity.saturating_sub(length) {
                return;
            }
            dequeued.await;
        }
    }

    pub(super) fn find_address(&self, location: Location) -> Option<DiskAddress> {
        let index = self.state.index.read();
        let (extent, &StoredExtent { position, .. }) = index.find_extent(location)?;
        Some(DiskAddress { extent, file_offset: self.state.layout.get_data_offset(position) })
    }

    /// Returns the extents of `object`, each with the position at which the ring will drop it.
    pub(super) fn list_extents(&self, object: ObjectId) -> Vec<(u64, Location)> {
        let get_expiry = |stored: &StoredExtent| {
            stored.position
                + self.get_capacity() * (1 + u64::from(stored.read_chunks.is_any_read()))
        };
        let index = self.state.index.read();
        index.list_extents(object).map(|(extent, stored)| (get_expiry(stored), *extent)).collect()
    }

    /// Keeps `location` for one more turn of the ring.
    pub(super) fn record_read(&self, location: Location) {
        if let Some((extent, stored)) = self.state.index.read().find_extent(location) {
            stored.read_chunks.record_read(extent, location);
        }
    }

    pub(super) fn invalidate_location(&self, location: Location) {
        self.state.index.write().invalidate_location(location);
    }
}

struct RingWriter {
    context: DiskContext,
    state: Arc<RingState>,
    next_sequence: u64,
    next_position: u64,
    /// The evicted chunks that had been read. They are written before the queued extents.
    retained: VecDeque<Extent>,
}

impl RingWriter {
    /// Rebuilds the index from the part of the directory that can be read in time.
    async fn recover_index(&mut self) {
        let layout = &self.state.layout;
        let mut entries = Vec::new();
        let read_directory = async {
            for first in (0..layout.entry_count).step_by(RECOVERY_READ_ENTRY_COUNT as usize) {
                let length =
                    RECOVERY_READ_ENTRY_COUNT.min(layout.entry_count - first) * ENTRY_LENGTH;
                let read =
                    self.context.disk.read_at(layout.get_entry_offset(first), length as usize);
                // A new file is shorter than the directory.
                let Ok(bytes) = read.await else { break };
                let slots = bytes.chunks(ENTRY_LENGTH as usize);
                entries.extend(slots.filter_map(|slot| layout.decode_entry(slot)));
            }
        };
        if self.context.runtime.timeout(RECOVERY_TIMEOUT, read_directory).await.is_err() {
            self.context.runtime.mark_coverage("disk_cache_recovery_timed_out");
        }
        entries.sort_unstable_by_key(|entry| entry.sequence);
        for entry in entries {
            // An entry that an earlier recovery missed can be out of order.
            if entry.position >= self.next_position {
                self.next_sequence = entry.sequence + 1;
                self.next_position = entry.position + u64::from(entry.extent.length);
                // The bucket may have been restored or replaced since the entry was written.
                if entry.extent.object.is_unique_across_copies() {
                    self.state
                        .index
                        .write()
                        .push_extent(entry.extent, StoredExtent::new(entry.position));
                }
                self.state.evict_overwritten(self.next_position, 0);
            }
        }
    }

    async fn run(mut self) {
        loop {
            let extents = match self.retained.pop_front() {
                Some(extent) => vec![extent],
                None => self.take_contiguous_extents(),
            };
            self.state.has_dequeued_extent.notify_waiters();
            match extents.is_empty() {
                true => self.state.has_queued_extent.notified().await,
                false => self.write_extents(&extents).await,
            }
        }
    }

    /// Dequeues the extents that fit in one data write and one directory write.
    fn take_contiguous_extents(&self) -> Vec<Extent> {
        let layout = &self.state.layout;
        let free_bytes = layout.data_length - self.next_position % layout.data_length;
        let free_slots = layout.entry_count - self.next_sequence % layout.entry_count;
        let mut queue = self.state.queue.lock();
        let mut length = 0;
        let fitting = queue.extents.iter().take(free_slots as usize).take_while(|extent| {
            length += extent.bytes.len() as u64;
            length <= free_bytes.min(MAX_CONCATENATED_BYTES)
        });
        let count = fitting.count().max(1);
        (0..count).map_while(|_| queue.pop_oldest()).collect()
    }

    async fn retain_parts(&mut self, parts: Vec<DiskAddress>) {
        let mut retained_bytes: usize = self.retained.iter().map(|it| it.bytes.len()).sum();
        for DiskAddress { extent: location, file_offset } in parts {
            retained_bytes += location.length as usize;
            if retained_bytes <= MAX_RETAINED_BYTES
                && let Ok(bytes) =
                    self.context.disk.read_at(file_offset, location.length as usize).await
            {
                self.retained.push_back(Extent { location, bytes });
            }
        }
    }

    async fn write_extents(&mut self, queued: &[Extent]) {
        let state = self.state.clone();
        let RingState { layout, index, .. } = &*state;
        let data: Bytes = match queued {
            [extent] => extent.bytes.clone(),
            _ => queued.iter().map(|extent| &*extent.bytes).collect::<Vec<_>>().concat().into(),
        };
        let length = data.len();
        let mut position = layout.align_position(self.next_position, length as u64);
        self.next_position = position + length as u64;
        self.retain_parts(state.evict_overwritten(self.next_position, queued.len())).await;
        let (disk, offset) = (self.context.disk.clone(), layout.get_data_offset(position));
        let write = async move { disk.write_at(offset, data).await };
        let is_urgent = matches!(queued[0].location.object, ObjectId::LogEntry { .. })
            || self.context.runtime.now() < state.queue.lock().urgent_until;
        let result = match is_urgent {
            true => Either::Left(write),
            false => Either::Right(self.context.runtime.spawn_background(write)),
        };
        if result.await.is_err() {
            self.context.runtime.mark_coverage("disk_cache_write_failed");
            self.context.counters.disk_dropped_bytes.add(length);
            return;
        }
        let directory_offset = layout.get_entry_offset(self.next_sequence);
        let mut directory = Vec::new();
        for Extent { location: extent, bytes } in queued {
            let entry = DirectoryEntry { sequence: self.next_sequence, position, extent: *extent };
            layout.append_entry(&entry, &mut directory);
            index.write().push_extent(*extent, StoredExtent::new(position));
            self.next_sequence += 1;
            position += bytes.len() as u64;
        }
        if self.context.disk.write_at(directory_offset, directory.into()).await.is_err() {
            self.context.runtime.mark_coverage("disk_cache_write_failed");
        }
    }
}
