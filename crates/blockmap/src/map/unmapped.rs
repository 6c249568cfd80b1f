//! Stores changes without a map: for a volume whose map is damaged, or ahead of a map's rewrite.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use snapdisk_format::{BlockIndex, Location, ObjectId, SegmentId};
use snapdisk_records::ObjectError;

use super::Change;
use super::segment_writer::SegmentWriter;
use super::tree_writer::TreeEdits;
use super::write::{estimate_block_bytes, write_blocks};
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
        change.get_copied_block().is_some_and(|block| damaged_entries.contains(&block.1.object))
    };
    let mut blocks: Vec<_> =
        changes.extract_if(.., is_damaged).filter_map(|change| change.get_copied_block()).collect();
    let edits = store_changes(object_cache, changes, allocate_segment).await?;
    blocks.extend(list_locations(&edits));
    blocks.sort_unstable();
    Ok((blocks, edits.zero_ranges))
}

/// Copies distinct stored `blocks` into new segments. Returns their new locations in address order.
pub async fn copy_blocks(
    object_cache: &ObjectCache,
    mut blocks: Vec<(BlockIndex, Location)>,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
    blocks.sort_unstable_by_key(|&(block, _)| block);
    let changes = blocks.into_iter().map(|(block, location)| Change::Copy { block, location });
    let edits = store_changes(object_cache, changes.collect(), allocate_segment).await?;
    Ok(list_locations(&edits).collect())
}

/// Stores disjoint raw blocks in any order, and holds one item of `changes` at a time. Returns the
/// locations of those that are not zeros.
pub async fn write_streamed_blocks(
    object_cache: &ObjectCache,
    mut changes: BoxStream<'_, Vec<Change>>,
    estimated_bytes: u64,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
    let mut writer = SegmentWriter::new(object_cache, allocate_segment, estimated_bytes);
    let mut edits = TreeEdits::default();
    while let Some(changes) = changes.next().await {
        write_blocks(object_cache, &mut writer, changes, &mut edits).await?;
    }
    writer.finish().await?;
    Ok(list_locations(&edits).collect())
}

async fn store_changes(
    object_cache: &ObjectCache,
    changes: Vec<Change>,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<TreeEdits, ObjectError> {
    let estimated_bytes = changes.iter().map(estimate_block_bytes).sum();
    let mut writer = SegmentWriter::new(object_cache, allocate_segment, estimated_bytes);
    let mut edits = TreeEdits::default();
    write_blocks(object_cache, &mut writer, changes, &mut edits).await?;
    writer.finish().await?;
    Ok(edits)
}

fn list_locations(edits: &TreeEdits) -> impl Iterator<Item = (BlockIndex, Location)> {
    edits.blocks.iter().filter_map(|&(block, location)| Some((block, location?)))
}

async fn find_damaged_entries(
    object_cache: &ObjectCache,
    changes: &[Change],
) -> Result<BTreeSet<ObjectId>, ObjectError> {
    let mut blocks_by_entry: BTreeMap<ObjectId, Vec<_>> = BTreeMap::new();
    for block in changes.iter().filter_map(Change::get_copied_block) {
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
