//! Reads a snapshot at byte granularity.

use std::ops::Range;

use bytes::Bytes;
use snapdisk_format::manifest::Snapshot;
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, VolumeId};

use super::VolumeReader;
use crate::error::ObjectError;
use crate::storage::Storage;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// The caller checks each range against [`SnapshotReader::get_size_bytes`]. A read never consults
/// another root, so it fails with [`ObjectError::Missing`] once the snapshot has been collected.
#[derive(Clone)]
pub struct SnapshotReader {
    reader: VolumeReader,
    root: Root,
    size_bytes: u64,
}

impl SnapshotReader {
    pub fn new(storage: Storage, volume: VolumeId, snapshot: &Snapshot) -> Self {
        let reader = VolumeReader::create_reader(storage, None, Some(volume));
        Self { reader, root: snapshot.root.clone(), size_bytes: snapshot.size_bytes }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, ObjectError> {
        let blocks = get_covering_blocks(offset, length.into());
        let first_block = blocks.start;
        let mut output = vec![0; (blocks.end - first_block) as usize * BLOCK_SIZE];
        self.reader.read(&self.root, &[blocks], first_block, &mut output).await?;
        let start = (offset % BLOCK_BYTES) as usize;
        Ok(Bytes::from(output).slice(start..start + length as usize))
    }

    /// Returns the ascending byte ranges within the given one that may hold data.
    pub async fn get_data_ranges(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Vec<Range<u64>>, ObjectError> {
        let blocks = get_covering_blocks(offset, length);
        let ranges = self.reader.get_mapped_ranges(&self.root, blocks).await?.into_iter();
        let ranges = ranges.map(|range| {
            (range.start * BLOCK_BYTES).max(offset)..(range.end * BLOCK_BYTES).min(offset + length)
        });
        Ok(ranges.filter(|range| !range.is_empty()).collect())
    }

    pub async fn prefetch(&self, offset: u64, length: u64) {
        self.reader.prefetch(&self.root, get_covering_blocks(offset, length)).await;
    }

    /// Prefetches the working set of the snapshot's volume.
    pub async fn warm_up(&self) {
        self.reader.warm_up(&self.root).await;
    }
}

fn get_covering_blocks(offset: u64, length: u64) -> Range<BlockIndex> {
    offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES)
}
