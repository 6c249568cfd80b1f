//! The writes of an ephemeral attachment, which go to a local file and never reach a server.

mod file;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use snapdisk_runtime::Disk;

use self::file::ChecksummedFile;

/// Bounds the memory of the index.
const MAX_EXTENT_COUNT: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum OverlayError {
    #[error("cannot access its temporary file: {0}")]
    File(#[from] io::Error),
    #[error("its writes exceed the limit of {MAX_EXTENT_COUNT} extents")]
    TooManyExtents,
}

pub(crate) struct Overlay {
    file: ChecksummedFile,
    file_size_bytes: u64,
    /// Maps each written range to the wrapping difference from its offset to its file offset, so
    /// that sequential writes coalesce. A range keeps its file offset, so the file is never larger
    /// than the snapshot.
    written: RangeMap<u64, u64>,
    /// Takes precedence over `written`.
    zeroed: RangeSet<u64>,
}

impl Overlay {
    pub fn new(file: Arc<dyn Disk>) -> Self {
        let file = ChecksummedFile::new(file);
        Self { file, file_size_bytes: 0, written: RangeMap::new(), zeroed: RangeSet::new() }
    }

    /// After an error, the overlay must not be used.
    pub async fn write_data(&mut self, offset: u64, data: Bytes) -> Result<(), OverlayError> {
        let range = offset..offset + data.len() as u64;
        if range.is_empty() {
            return Ok(());
        }
        for gap in self.written.gaps(&range).collect::<Vec<_>>() {
            let difference = self.file_size_bytes.wrapping_sub(gap.start);
            self.file_size_bytes += gap.end - gap.start;
            self.written.insert(gap, difference);
        }
        for (indexes, file_offset) in self.list_file_extents(&range) {
            self.file.write_at(file_offset, data.slice(indexes)).await?;
        }
        self.zeroed.remove(range);
        self.check_extent_count()
    }

    pub fn write_zeros(&mut self, range: Range<u64>) -> Result<(), OverlayError> {
        if !range.is_empty() {
            self.zeroed.insert(range);
        }
        self.check_extent_count()
    }

    /// Reports whether any byte of `range` may differ from the snapshot.
    pub fn is_modified(&self, range: &Range<u64>) -> bool {
        self.written.overlaps(range) || self.zeroed.overlaps(range)
    }

    pub async fn read_patch(&self, range: &Range<u64>) -> Result<Patch, OverlayError> {
        let mut written = Vec::new();
        for (indexes, file_offset) in self.list_file_extents(range) {
            written.push((indexes.start, self.file.read_at(file_offset, indexes.len()).await?));
        }
        let zeroed = self.zeroed.overlapping(range).map(|it| get_indexes(it, range)).collect();
        Ok(Patch { written, zeroed })
    }

    /// Returns the written parts of `range`, as indexes into it, with their file offsets.
    fn list_file_extents(&self, range: &Range<u64>) -> Vec<(Range<usize>, u64)> {
        let extents = self.written.overlapping(range).map(|(extent, difference)| {
            (get_indexes(extent, range), extent.start.max(range.start).wrapping_add(*difference))
        });
        extents.collect()
    }

    fn check_extent_count(&self) -> Result<(), OverlayError> {
        match self.written.len() + self.zeroed.len() <= MAX_EXTENT_COUNT {
            true => Ok(()),
            false => Err(OverlayError::TooManyExtents),
        }
    }
}

/// The differences between one range of an overlay and of its snapshot.
pub(crate) struct Patch {
    written: Vec<(usize, Bytes)>,
    zeroed: Vec<Range<usize>>,
}

impl Patch {
    pub fn apply(self, snapshot_data: Bytes) -> Bytes {
        let mut data = Vec::from(snapshot_data);
        for (index, bytes) in self.written {
            data[index..][..bytes.len()].copy_from_slice(&bytes);
        }
        for indexes in self.zeroed {
            data[indexes].fill(0);
        }
        data.into()
    }
}

/// Returns the part of `extent` that is within `range`, relative to the start of `range`.
fn get_indexes(extent: &Range<u64>, range: &Range<u64>) -> Range<usize> {
    let get_index = |offset: u64| (offset.clamp(range.start, range.end) - range.start) as usize;
    get_index(extent.start)..get_index(extent.end)
}

#[cfg(test)]
mod tests;
