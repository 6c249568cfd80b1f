//! The disk cache: one ring for segments and one for log entries.
//!
//! Writes go through a bounded queue and are dropped when it is full. A read that fails or times
//! out is a miss. So a bad, full or hanging disk only costs time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use snapdisk_format::{Location, ObjectId};
use snapdisk_runtime::{Disk, Instant, Runtime, Task};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::StorageConfig;
use super::disk_layout::{DirectoryEntry, ENTRY_LENGTH, RingLayout};
use super::extent::{Extent, ExtentQueue};
use super::statistics::Counters;

/// The log ring's part of the file. It must hold one checkpoint period of entries.
const LOG_RING_DIVISOR: u64 = 4;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_READ_ENTRY_COUNT: u64 = 1024;
const READ_TIMEOUT: Duration = Duration::from_millis(250);
/// Reads skip the disk for this long after a timeout, so that hanging reads do not accumulate.
const READ_SUSPENSION: Duration = Duration::from_secs(10);
/// Bounds the buffers that each ring's write queue keeps alive.
const QUEUE_BYTES: usize = 48 << 20;
/// A queued extent counts as at least this long, which bounds the queue's entry count.
const MIN_QUEUED_BYTES: usize = 4096;
/// Shorter extents are concatenated into one write.
const MAX_CONCATENATED_BYTES: u64 = 256 << 10;

type QueuedExtent = (Extent, OwnedSemaphorePermit);

struct RingState {
    layout: RingLayout,
    /// The values are positions in the data area.
    index: RwLock<ExtentQueue<u64>>,
}

impl RingState {
    /// Evicts what an entry that ends at `end_position` overwrites.
    fn evict_overwritten(&self, end_position: u64) {
        let mut index = self.index.write();
        while index.get_entry_count() as u64 > self.layout.entry_count
            || index
                .get_oldest()
                .is_some_and(|start| start + self.layout.data_length < end_position)
        {
            index.pop_oldest();
        }
    }
}

struct Ring {
    state: Arc<RingState>,
    queue: mpsc::UnboundedSender<QueuedExtent>,
    queue_capacity: Arc<Semaphore>,
    _writer: Task<()>,
}

/// Where the bytes of a location are in the cache file.
#[derive(Clone, Copy)]
pub(super) struct DiskAddress {
    pub(super) extent: Location,
    extent_offset: u64,
}

pub(super) struct DiskCache {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    counters: Arc<Counters>,
    segment_ring: Option<Ring>,
    log_ring: Option<Ring>,
    suspended_until: Mutex<Instant>,
}

impl DiskCache {
    pub(super) async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        config: &StorageConfig,
        counters: Arc<Counters>,
    ) -> Self {
        let open_ring = async |start, length| {
            let layout = RingLayout::new(start, length)?;
            let state = Arc::new(RingState { layout, index: RwLock::default() });
            let mut writer = RingWriter {
                runtime: runtime.clone(),
                disk: disk.clone(),
                counters: counters.clone(),
                state: state.clone(),
                next_sequence: 0,
                next_position: 0,
            };
            writer.recover_index().await;
            let (queue, receiver) = mpsc::unbounded_channel();
            let queue_capacity = Arc::new(Semaphore::new(QUEUE_BYTES));
            Some(Ring {
                state,
                queue,
                queue_capacity,
                _writer: runtime.spawn(writer.run(receiver)),
            })
        };
        let log_length = config.disk_cache_bytes / LOG_RING_DIVISOR;
        let segment_length = config.disk_cache_bytes - log_length;
        let (segment_ring, log_ring) =
            futures::join!(open_ring(0, segment_length), open_ring(segment_length, log_length));
        Self { runtime, disk, counters, segment_ring, log_ring, suspended_until: Mutex::default() }
    }

    pub(super) fn get_segment_capacity(&self) -> u64 {
        self.segment_ring.as_ref().map_or(0, |ring| ring.state.layout.data_length)
    }

    /// Queues `extent` for writing, or drops it if the queue is full.
    pub(super) fn insert_extent(&self, extent: Extent) {
        let Some(ring) = self.get_ring(extent.location) else { return };
        let length = extent.bytes.len();
        if length as u64 > ring.state.layout.data_length {
            return;
        }
        let weight = length.clamp(MIN_QUEUED_BYTES, QUEUE_BYTES) as u32;
        let permit = ring.queue_capacity.clone().try_acquire_many_owned(weight);
        if permit.ok().and_then(|permit| ring.queue.send((extent, permit)).ok()).is_none() {
            self.counters.disk_dropped_bytes.add(length);
        }
    }

    pub(super) fn find_address(&self, location: Location) -> Option<DiskAddress> {
        let state = &self.get_ring(location)?.state;
        let index = state.index.read();
        let (extent, &position) = index.find_extent(location)?;
        Some(DiskAddress { extent, extent_offset: state.layout.get_data_offset(position) })
    }

    /// Reads `location`, which is within the extent at `address`.
    pub(super) async fn read_extent(
        &self,
        address: DiskAddress,
        location: Location,
    ) -> Option<Extent> {
        let suspended_until = *self.suspended_until.lock();
        if suspended_until > Instant::default() && self.runtime.now() < suspended_until {
            return None;
        }
        let offset = address.extent_offset + u64::from(location.offset - address.extent.offset);
        let read = self.disk.read_at(offset, location.length as usize);
        match self.runtime.timeout(READ_TIMEOUT, read).await {
            Ok(Ok(bytes)) => return Some(Extent { location, bytes }),
            Ok(Err(_)) => {
                self.runtime.count_event("disk_cache_read_failed");
                self.invalidate_location(location);
            }
            Err(_) => {
                self.runtime.count_event("disk_cache_read_timed_out");
                *self.suspended_until.lock() = self.runtime.now() + READ_SUSPENSION;
            }
        }
        None
    }

    pub(super) fn invalidate_location(&self, location: Location) {
        if let Some(ring) = self.get_ring(location) {
            ring.state.index.write().invalidate_location(location);
        }
    }

    fn get_ring(&self, location: Location) -> Option<&Ring> {
        match location.object {
            ObjectId::Segment(_) => self.segment_ring.as_ref(),
            ObjectId::LogEntry { .. } => self.log_ring.as_ref(),
        }
    }
}

struct RingWriter {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    counters: Arc<Counters>,
    state: Arc<RingState>,
    next_sequence: u64,
    next_position: u64,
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
                let read = self.disk.read_at(layout.get_entry_offset(first), length as usize);
                // A new file is shorter than the directory.
                let Ok(bytes) = read.await else { break };
                let slots = bytes.chunks(ENTRY_LENGTH as usize);
                entries.extend(slots.filter_map(|slot| layout.decode_entry(slot)));
            }
        };
        if self.runtime.timeout(RECOVERY_TIMEOUT, read_directory).await.is_err() {
            self.runtime.count_event("disk_cache_recovery_timed_out");
        }
        entries.sort_unstable_by_key(|entry| entry.sequence);
        for entry in entries {
            // An entry that an earlier recovery missed can be out of order.
            if entry.position >= self.next_position {
                self.next_sequence = entry.sequence + 1;
                self.next_position = entry.position + u64::from(entry.extent.length);
                self.state.index.write().push_extent(entry.extent, entry.position);
                self.state.evict_overwritten(self.next_position);
            }
        }
    }

    async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<QueuedExtent>) {
        let mut queued = Vec::new();
        while receiver.recv_many(&mut queued, 256).await > 0 {
            while !queued.is_empty() {
                let count = self.count_contiguous_extents(&queued);
                self.write_extents(&queued[..count]).await;
                queued.drain(..count);
            }
        }
    }

    /// Returns how many of the first extents fit in one data write and one directory write.
    fn count_contiguous_extents(&self, queued: &[QueuedExtent]) -> usize {
        let layout = &self.state.layout;
        let free_bytes = layout.data_length - self.next_position % layout.data_length;
        let free_slots = layout.entry_count - self.next_sequence % layout.entry_count;
        let mut length = 0;
        let extents = queued.iter().take(free_slots as usize).take_while(|(extent, _)| {
            length += extent.bytes.len() as u64;
            length <= free_bytes.min(MAX_CONCATENATED_BYTES)
        });
        extents.count().max(1)
    }

    async fn write_extents(&mut self, queued: &[QueuedExtent]) {
        let RingState { layout, index } = &*self.state;
        let data: Bytes = match queued {
            [(extent, _)] => extent.bytes.clone(),
            _ => {
                queued.iter().map(|(extent, _)| &*extent.bytes).collect::<Vec<_>>().concat().into()
            }
        };
        let length = data.len();
        let mut position = layout.align_position(self.next_position, length as u64);
        self.next_position = position + length as u64;
        self.state.evict_overwritten(self.next_position);
        if self.disk.write_at(layout.get_data_offset(position), data).await.is_err() {
            self.runtime.count_event("disk_cache_write_failed");
            self.counters.disk_dropped_bytes.add(length);
            return;
        }
        let directory_offset = layout.get_entry_offset(self.next_sequence);
        let mut directory = Vec::new();
        for (Extent { location: extent, bytes }, _) in queued {
            let entry = DirectoryEntry { sequence: self.next_sequence, position, extent: *extent };
            layout.append_entry(&entry, &mut directory);
            index.write().push_extent(*extent, position);
            self.next_sequence += 1;
            position += bytes.len() as u64;
        }
        self.state.evict_overwritten(self.next_position);
        if self.disk.write_at(directory_offset, directory.into()).await.is_err() {
            self.runtime.count_event("disk_cache_write_failed");
        }
    }
}
