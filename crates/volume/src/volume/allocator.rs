//! Guards that protect a compaction's volume from release, and its segments from collection.

use snapdisk_format::{SegmentId, SegmentPosition};

use super::Volume;
use super::state::State;

/// While it exists, the watermark stays below its segments.
pub struct SegmentAllocator {
    volume: Volume,
    first_position: SegmentPosition,
}

/// While it exists, the volume is not idle. A release would make the compaction start again.
pub struct CompactionGuard(Volume);

impl Drop for CompactionGuard {
    fn drop(&mut self) {
        self.0.0.state.update(State::remove_compaction);
    }
}

impl Volume {
    pub fn begin_compaction(&self) -> CompactionGuard {
        self.0.state.update(State::add_compaction);
        CompactionGuard(self.clone())
    }

    /// Several collectors can plan the same compaction. The later ones then find nothing to copy.
    pub async fn lock_compaction(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.0.compaction_lock.lock().await
    }

    /// Until the result is dropped, the owner leaves the drop of snapshots to a later collection.
    pub fn hold_snapshots(&self) -> impl Sized + use<> {
        self.0.snapshot_hold.clone()
    }

    pub(crate) fn are_snapshots_held(&self) -> bool {
        std::sync::Arc::strong_count(&self.0.snapshot_hold) > 1
    }

    pub fn create_allocator(&self) -> SegmentAllocator {
        let first_position = self.0.state.update(State::pin_watermark);
        SegmentAllocator { volume: self.clone(), first_position }
    }
}

impl SegmentAllocator {
    pub fn get_first_position(&self) -> SegmentPosition {
        self.first_position
    }

    pub fn allocate_segment(&self) -> SegmentId {
        self.volume.0.state.update(State::allocate_segment)
    }
}

impl Drop for SegmentAllocator {
    fn drop(&mut self) {
        self.volume.0.state.update(|state| state.unpin_watermark(self.first_position));
    }
}
