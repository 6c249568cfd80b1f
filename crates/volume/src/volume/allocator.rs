//! A compaction's hold on a volume, and on the segments that it uploads outside a checkpoint.

use snapdisk_format::{SegmentId, SegmentPosition};

use super::Volume;

/// While it exists, the watermark stays below its segments.
pub struct SegmentAllocator {
    volume: Volume,
    first_sequence: u64,
}

/// While it exists, the volume is not idle. A release would make the compaction start again.
pub struct CompactionGuard(Volume);

impl Drop for CompactionGuard {
    fn drop(&mut self) {
        self.0.0.state.lock().users.compaction_count -= 1;
    }
}

impl Volume {
    pub fn begin_compaction(&self) -> CompactionGuard {
        self.0.state.lock().users.compaction_count += 1;
        CompactionGuard(self.clone())
    }

    /// Several collectors can plan the same compaction. The later ones then find nothing to copy.
    pub async fn lock_compaction(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.0.compaction_lock.lock().await
    }

    pub fn create_allocator(&self) -> SegmentAllocator {
        let mut state = self.0.state.lock();
        let first_sequence = state.next_segment_sequence;
        state.allocator_sequences.push(first_sequence);
        SegmentAllocator { volume: self.clone(), first_sequence }
    }
}

impl SegmentAllocator {
    pub fn get_first_position(&self) -> SegmentPosition {
        SegmentPosition { epoch: self.volume.0.epoch, sequence: self.first_sequence }
    }

    pub fn allocate_segment(&self) -> SegmentId {
        self.volume.allocate_segment(&mut self.volume.0.state.lock())
    }
}

impl Drop for SegmentAllocator {
    fn drop(&mut self) {
        let sequences = &mut self.volume.0.state.lock().allocator_sequences;
        if let Some(index) = sequences.iter().position(|&first| first == self.first_sequence) {
            sequences.swap_remove(index);
        }
    }
}
