//! Assigns the space of the replica file to frames.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use snapdisk_runtime::SECTOR_BYTES;

use super::layout::{
    EXTENT_BYTES, FrameLocation, HEADER_BYTES, get_extent_index, get_extent_offset,
};

/// Takes the lowest free extent first. So the file stops growing at the size of its working set,
/// and an fsync then has no filesystem metadata to write.
#[derive(Default)]
pub struct Allocator {
    /// The number of needed frames in each extent, plus one for the open extent.
    reference_counts: BTreeMap<u64, usize>,
    free_extents: BTreeSet<u64>,
    /// The free extents after all of those, up to the capacity.
    unused_extents: Range<u64>,
    /// Extents without a reference, which the stored catalog may still need.
    released_extents: Vec<u64>,
    /// The open extent, and its unused bytes.
    open_extent: Option<(u64, Range<u64>)>,
}

impl Allocator {
    pub fn new<'a>(capacity_bytes: u64, frames: impl Iterator<Item = &'a FrameLocation>) -> Self {
        let mut reference_counts = BTreeMap::new();
        for frame in frames {
            *reference_counts.entry(get_extent_index(frame.offset)).or_default() += 1;
        }
        let extent_count = get_extent_index(capacity_bytes);
        let last_used_extent = reference_counts.range(..extent_count).next_back();
        let used_end = last_used_extent.map_or(0, |(extent, _)| extent + 1);
        let free_extents =
            (0..used_end).filter(|extent| !reference_counts.contains_key(extent)).collect();
        let unused_extents = used_end..extent_count;
        Self { reference_counts, free_extents, unused_extents, ..Self::default() }
    }

    /// Returns the largest fragment that fits in the open extent.
    fn get_open_fragment_bytes(&self) -> Option<usize> {
        let (_, unused) = self.open_extent.as_ref()?;
        ((unused.end - unused.start) as usize).checked_sub(HEADER_BYTES).filter(|&bytes| bytes > 0)
    }

    /// Returns the frames for a record of `length` bytes, or `None` if there is no space.
    pub fn allocate_record(&mut self, mut length: usize) -> Option<Vec<FrameLocation>> {
        let unused_count = (self.unused_extents.end - self.unused_extents.start) as usize;
        let free_bytes = (self.free_extents.len() + unused_count) * (EXTENT_BYTES - HEADER_BYTES);
        if self.get_open_fragment_bytes().unwrap_or(0) + free_bytes < length.max(1) {
            return None;
        }
        let mut frames = Vec::with_capacity(1);
        while length > 0 || frames.is_empty() {
            let (Some(max_length), Some((extent, unused))) =
                (self.get_open_fragment_bytes(), &mut self.open_extent)
            else {
                self.open_next_extent();
                continue;
            };
            let fragment_length = length.min(max_length);
            let frame =
                FrameLocation { offset: unused.start, length: HEADER_BYTES + fragment_length };
            unused.start += frame.length as u64;
            *self.reference_counts.entry(*extent).or_default() += 1;
            frames.push(frame);
            length -= fragment_length;
        }
        Some(frames)
    }

    fn open_next_extent(&mut self) {
        let extent = self.free_extents.pop_first().or_else(|| self.unused_extents.next());
        let extent = extent.expect("the free space was checked");
        self.reference_counts.insert(extent, 1);
        let unused = get_extent_offset(extent)..get_extent_offset(extent + 1);
        if let Some((previous, _)) = self.open_extent.replace((extent, unused)) {
            self.release_reference(previous);
        }
    }

    /// Makes the next frame start in a new sector.
    pub fn finish_sector(&mut self) {
        if let Some((_, unused)) = &mut self.open_extent {
            unused.start = unused.start.next_multiple_of(SECTOR_BYTES as u64);
        }
    }

    pub fn release_records(&mut self, records: impl Iterator<Item = Vec<FrameLocation>>) {
        records.flatten().for_each(|frame| self.release_reference(get_extent_index(frame.offset)));
    }

    fn release_reference(&mut self, extent: u64) {
        let count = self.reference_counts.get_mut(&extent).expect("the extent has a reference");
        *count -= 1;
        if *count == 0 {
            self.reference_counts.remove(&extent);
            self.released_extents.push(extent);
        }
    }

    pub fn count_released_extents(&self) -> usize {
        self.released_extents.len()
    }

    /// Frees the first `count` released extents, once a catalog that does not need them is durable.
    pub fn free_released_extents(&mut self, count: usize) {
        // An earlier process may have had a larger capacity.
        let extents = self.released_extents.drain(..count);
        self.free_extents.extend(extents.filter(|&extent| extent < self.unused_extents.end));
    }

    /// Returns the index after that of the last extent in use.
    pub fn get_used_extent_end(&self) -> u64 {
        self.reference_counts.last_key_value().map_or(0, |(extent, _)| extent + 1)
    }

    pub fn get_used_bytes(&self) -> u64 {
        let is_open_extent_empty =
            self.open_extent.as_ref().is_some_and(|(extent, _)| self.reference_counts[extent] == 1);
        ((self.reference_counts.len() - usize::from(is_open_extent_empty)) * EXTENT_BYTES) as u64
    }
}
