//! Segments that are uploaded outside a checkpoint, and committed later.

use snapdisk_format::{SegmentId, SegmentPosition};

use super::Volume;

/// While it exists, the watermark stays below its segments and the volume is not idle.
pub(crate) struct SegmentAllocator {
    volume: Volume,
    first_sequence: u64,
}

impl Volume {
    pub(crate) fn create_allocator(&self) -> SegmentAllocator {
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
