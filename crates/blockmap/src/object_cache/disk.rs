//! The disk cache: one ring for segments and one for log entries.
//!
//! Writes go through a bounded queue and are dropped when it overflows. A read that fails or times
//! out is a miss. So a bad, full or hanging disk only costs time.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::{Location, ObjectId};
use snapdisk_runtime::{Instant, TimeoutError};

use super::disk_layout::RingLayout;
use super::disk_ring::{DiskAddress, DiskContext, Ring};
use super::extent::Extent;
use super::memory::MemoryCapacities;

/// The log ring's part of the file. It must hold one checkpoint period of entries.
const LOG_RING_DIVISOR: u64 = 4;
const READ_TIMEOUT: Duration = Duration::from_millis(250);
const QUEUE_SPACE_TIMEOUT: Duration = Duration::from_secs(2);
/// Reads skip the disk for this long after a timeout, so that hanging reads do not accumulate.
const READ_SUSPENSION: Duration = Duration::from_secs(10);

pub(super) struct DiskCache {
    context: DiskContext,
    /// A ring is absent if the file is too small for it.
    segment_ring: Option<Ring>,
    log_ring: Option<Ring>,
    suspended_until: Mutex<Instant>,
}

impl DiskCache {
    pub(super) async fn open(context: DiskContext, length: u64, memory: MemoryCapacities) -> Self {
        let open_ring = async |start, length, memory_capacity| {
            let layout = RingLayout::new(start, length)?;
            Some(Ring::open(context.clone(), layout, memory_capacity).await)
        };
        let log_length = length / LOG_RING_DIVISOR;
        let (segment_ring, log_ring) = futures::join!(
            open_ring(0, length - log_length, memory.segment_extents),
            open_ring(length - log_length, log_length, memory.log_extents)
        );
        Self { context, segment_ring, log_ring, suspended_until: Mutex::default() }
    }

    pub(super) fn get_segment_capacity(&self) -> u64 {
        self.segment_ring.as_ref().map_or(0, Ring::get_capacity)
    }

    pub(super) fn get_log_capacity(&self) -> u64 {
        self.log_ring.as_ref().map_or(0, Ring::get_capacity)
    }

    pub(super) fn insert_extent(&self, extent: Extent) {
        self.insert_into_ring(self.get_ring(extent.location), extent);
    }

    pub(super) fn insert_log_window(&self, extent: Extent) {
        let now = self.context.runtime.now();
        self.segment_ring.iter().for_each(|ring| ring.raise_write_priority(now, true));
        self.insert_into_ring(self.segment_ring.as_ref(), extent);
    }

    /// Precedes the insertion of a checkpoint's segment. Its blocks are read from the log ring until
    /// then, so a drop would add GETs to a server that is short of CPU time. Bulk writes are rarely
    /// read soon, and their writes to the cache would compete with them.
    pub(super) fn expect_checkpoint_segment(&self) {
        let now = self.context.runtime.now();
        self.segment_ring.iter().for_each(|ring| ring.raise_write_priority(now, false));
    }

    fn insert_into_ring(&self, ring: Option<&Ring>, extent: Extent) {
        if let Some(ring) = ring {
            let dropped_bytes = ring.insert_extent(extent, self.context.runtime.now());
            self.context.counters.disk_dropped_bytes.add(dropped_bytes);
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.segment_ring.as_ref().is_some_and(|ring| ring.is_busy(self.context.runtime.now()))
    }

    /// Waits until `length` more bytes of segments can be queued without dropping any.
    pub(super) async fn wait_for_queue_space(&self, length: u64) -> Result<(), TimeoutError> {
        let Some(ring) = &self.segment_ring else { return Ok(()) };
        self.context.runtime.timeout(QUEUE_SPACE_TIMEOUT, ring.wait_for_queue_space(length)).await
    }

    pub(super) fn find_address(&self, location: Location) -> Option<DiskAddress> {
        self.iterate_rings(location).find_map(|ring| ring.find_address(location))
    }

    /// See [`Ring::list_extents`]. It omits log entries.
    pub(super) fn list_extents(&self, object: ObjectId) -> Vec<(u64, Location)> {
        self.segment_ring.as_ref().map_or_else(Vec::new, |ring| ring.list_extents(object))
    }

    /// Reads `location`, which is within the extent at `address`.
    pub(super) async fn read_extent(
        &self,
        address: DiskAddress,
        location: Location,
    ) -> Option<Extent> {
        let DiskContext { runtime, disk, .. } = &self.context;
        let suspended_until = *self.suspended_until.lock();
        if suspended_until > Instant::default() && runtime.now() < suspended_until {
            return None;
        }
        let offset = address.file_offset + u64::from(location.offset - address.extent.offset);
        let read = disk.read_at(offset, location.length as usize);
        match runtime.timeout(READ_TIMEOUT, read).await {
            Ok(Ok(bytes)) => return Some(Extent { location, bytes }),
            Ok(Err(_)) => {
                runtime.mark_coverage("disk_cache_read_failed");
                self.invalidate_location(location);
            }
            Err(_) => {
                runtime.mark_coverage("disk_cache_read_timed_out");
                *self.suspended_until.lock() = runtime.now() + READ_SUSPENSION;
            }
        }
        None
    }

    /// Keeps `location` for one more turn of the segment ring. A log entry is dead by then.
    pub(super) fn record_read(&self, location: Location) {
        if let (Some(ring), ObjectId::Segment(_)) = (&self.segment_ring, location.object) {
            ring.record_read(location);
        }
    }

    pub(super) fn invalidate_location(&self, location: Location) {
        self.iterate_rings(location).for_each(|ring| ring.invalidate_location(location));
    }

    /// Returns the rings that can contain `location`.
    fn iterate_rings(&self, location: Location) -> impl Iterator<Item = &Ring> {
        let is_logged = matches!(location.object, ObjectId::LogEntry { .. });
        self.log_ring.iter().filter(move |_| is_logged).chain(&self.segment_ring)
    }

    fn get_ring(&self, location: Location) -> Option<&Ring> {
        match location.object {
            ObjectId::Segment(_) => self.segment_ring.as_ref(),
            ObjectId::LogEntry { .. } => self.log_ring.as_ref(),
        }
    }
}
