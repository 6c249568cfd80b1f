//! Conversions between a request's bytes and the blocks that cover them.

use std::ops::Range;

use bytes::Bytes;
use snapdisk_format::{BLOCK_SIZE, BlockIndex};

pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

pub fn get_covering_blocks(offset: u64, length: u64) -> Range<BlockIndex> {
    BlockIndex::from_offset(offset)..BlockIndex::from_offset_rounded_up(offset + length)
}

/// Returns the requested bytes, given the content of their covering blocks.
pub fn slice_request(blocks: Bytes, offset: u64, length: u32) -> Bytes {
    let start = (offset % BLOCK_BYTES) as usize;
    blocks.slice(start..start + length as usize)
}

/// Returns the parts of `block_ranges` that are within the request, in bytes.
pub fn clip_to_request(
    block_ranges: impl IntoIterator<Item = Range<BlockIndex>>,
    offset: u64,
    length: u64,
) -> Vec<Range<u64>> {
    let clip = |blocks: Range<BlockIndex>| {
        blocks.start.get_offset().max(offset)..blocks.end.get_offset().min(offset + length)
    };
    block_ranges.into_iter().map(clip).filter(|range| !range.is_empty()).collect()
}
