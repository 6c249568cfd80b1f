//! Stores changes without a map, for a volume whose map is damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use snapdisk_format::{BlockIndex, Location, ObjectId, SegmentId};
use snapdisk_records::ObjectError;

use super::Change;
use super::segment_writer::SegmentWriter;
use super::tree_writer::TreeEdits;
use super::write::{estimate_block_bytes, get_copied_block, write_blocks};
use crate::object_cache::ObjectCache;

const MAX_CONCURRENT_ENTRY_READS: usize = 16;

/// Stores the blocks of the ascending, disjoint `changes`. Returns their ascending locations and
/// the ranges of zeros. The blocks of a damaged log entry keep their locations in that entry.
pub async fn write_unmapped_blocks(
    object_cache: &ObjectCache,
    mut changes: Vec<Change>,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<(Vec<(BlockIndex, Location)>, Vec<Range<BlockIndex>>), ObjectError> {
    let damaged_entries = find_damaged_entries(object_cache, &changes).await?;
    let is_damaged = |change: &mut Change| {
        get_copied_block(change).is_some_and(|block| damaged_entries.contains(&block.1.object))
    };
    let mut blocks: Vec<_> =
        changes.extract_if(.., is_damaged).filter_map(|change| get_copied_block(&change)).collect();
    let estimated_bytes = changes.iter().map(estimate_block_bytes).sum();
    let mut writer = SegmentWriter::new(object_cache, allocate_segment, estimated_bytes);
    let mut edits = TreeEdits::default();
    write_blocks(object_cache, &mut writer, changes, &mut edits).await?;
    writer.finish().await?;
    blocks.extend(edits.blocks.iter().filter_map(|&(block, location)| Some((block, location?))));
    blocks.sort_unstable();
    Ok((blocks, edits.zero_ranges))
}

async fn find_damaged_entries(
    object_cache: &ObjectCache,
    changes: &[Change],
) -> Result<BTreeSet<ObjectId>, ObjectError> {
    let mut blocks_by_entry: BTreeMap<ObjectId, Vec<_>> = BTreeMap::new();
    for block in changes.iter().filter_map(get_copied_block) {
        blocks_by_entry.entry(block.1.object).or_default().push(block);
    }
    let mut reads =
        stream::iter(blocks_by_entry)
            .map(|(entry, blocks)| async move {
                (entry, object_cache.read_stored_blocks(&blocks).await)
            })
            .buffer_unordered(MAX_CONCURRENT_ENTRY_READS);
    let mut damaged_entries = BTreeSet::new();
    while let Some((entry, result)) = reads.next().await {
        match result {
            Ok(_) => {}
            Err(ObjectError::Missing { .. } | ObjectError::Corrupt { .. }) => {
                damaged_entries.insert(entry);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(damaged_entries)
}
