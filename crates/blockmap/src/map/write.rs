//! Writes a new root: the data half of a checkpoint.

use std::ops::Range;
use std::sync::Arc;

use snapdisk_format::block::{MAX_STORED_BLOCK_LENGTH, VerifiedBlock, is_zero_block};
use snapdisk_format::page::TablePage;
use snapdisk_format::root::{Geometry, Root, RootPage, SegmentTable};
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Location, ObjectId, SegmentId, keys};
use snapdisk_records::ObjectError;

use super::segment_writer::SegmentWriter;
use super::table::write_table;
use super::tree_writer::{TreeEdits, write_tree};
use super::{Change, ItemKind, Relocation, find_blocks};
use crate::object_cache::{ObjectCache, WorkMeter};

/// The most stored blocks that are read at once.
const COPY_BATCH_COUNT: usize = 1024;
/// A generous size of a stored page, for reserving memory.
const ESTIMATED_PAGE_BYTES: u64 = 3 << 10;
/// The root page, the table and the interior pages of a small change.
const ESTIMATED_FIXED_PAGE_COUNT: u64 = 8;

/// Returns a root with the content of `base` and the ascending, disjoint `changes`, once all of
/// its segments are in the store. Blocks are stored in address order, followed by the changed
/// pages, so a small checkpoint is one segment. If nothing changes, nothing is uploaded.
pub async fn write_root(
    object_cache: &ObjectCache,
    base: &Root,
    mut changes: Vec<Change>,
    relocation: &Relocation,
    allocate_segment: &(dyn Fn() -> SegmentId + Sync),
) -> Result<Root, ObjectError> {
    changes.retain(|change| !change.get_range().is_empty());
    let is_ordered = changes.is_sorted_by(|a, b| a.get_range().end <= b.get_range().start);
    assert!(is_ordered, "changes must be ascending and disjoint");
    if changes.is_empty() && relocation.items.is_empty() {
        return Ok(base.clone());
    }
    let base_page = load_root_page(object_cache, base).await?;
    let mut edits = TreeEdits::default();
    add_relocation(object_cache, base, relocation, &mut changes, &mut edits).await?;
    let estimated_bytes = estimate_stored_bytes(base_page.geometry, &changes, &edits);
    let mut writer = SegmentWriter::new(object_cache, allocate_segment, estimated_bytes);
    write_blocks(object_cache, &mut writer, changes, &mut edits).await?;
    let tree = write_tree(object_cache, &mut writer, &base_page, &edits).await?;
    if tree.top_page.is_empty() {
        return Ok(Root::default());
    }
    if tree.top_page == base_page.top_page
        && tree.geometry == base_page.geometry
        && !is_metadata_relocated(base, &base_page, &edits)
    {
        return Ok(base.clone());
    }
    let (base_table, relocated_pages) = (&base_page.table, &edits.relocated_pages);
    let table =
        write_table(object_cache, &mut writer, base_table, tree.table_delta, relocated_pages)
            .await?;
    let root_page = RootPage { geometry: tree.geometry, top_page: tree.top_page, table };
    let location = writer.append_page(root_page).await;
    writer.finish().await?;
    let mapped_block_count = base.mapped_block_count.saturating_add_signed(tree.block_count_change);
    Ok(Root { page: Some(location), mapped_block_count })
}

impl Change {
    pub fn get_copied_block(&self) -> Option<(BlockIndex, Location)> {
        match *self {
            Self::Copy { block, location } => Some((block, location)),
            _ => None,
        }
    }

    pub fn get_range(&self) -> Range<BlockIndex> {
        match *self {
            Self::Zero(ref range) => range.clone(),
            Self::Raw { first_block, ref data } => {
                first_block..first_block + data.len().div_ceil(BLOCK_SIZE) as u64
            }
            Self::Copy { block, .. } | Self::Reference { block, .. } => block..block + 1,
        }
    }
}

async fn load_root_page(
    object_cache: &ObjectCache,
    root: &Root,
) -> Result<Arc<RootPage>, ObjectError> {
    match root.page {
        Some(location) => object_cache.load_page(location).await,
        None => Ok(Arc::new(RootPage {
            geometry: Geometry::new(object_cache.get_config().page_slot_bits),
            top_page: Arc::default(),
            table: SegmentTable::Inline(TablePage::default()),
        })),
    }
}

/// Returns whether the root page or a table page must be rewritten.
fn is_metadata_relocated(root: &Root, root_page: &RootPage, edits: &TreeEdits) -> bool {
    let is_relocated = |location| edits.relocated_pages.contains(&location);
    root.page.is_some_and(is_relocated)
        || matches!(&root_page.table, SegmentTable::Paged(pages)
            if pages.iter().any(|page| is_relocated(page.get_location())))
}

/// Adds a copy of each relocated block that is still current, and records the relocated pages.
async fn add_relocation(
    object_cache: &ObjectCache,
    base: &Root,
    relocation: &Relocation,
    changes: &mut Vec<Change>,
    edits: &mut TreeEdits,
) -> Result<(), ObjectError> {
    let mut candidates = Vec::new();
    for item in &relocation.items {
        if let ItemKind::Block(block) = item.kind {
            let index = changes.partition_point(|change| change.get_range().end <= block);
            if changes.get(index).is_none_or(|change| block < change.get_range().start) {
                candidates.push((block, item.location));
            }
            continue;
        }
        edits.relocated_pages.insert(item.location);
        if let ItemKind::MapPage { first_block } = item.kind {
            edits.relocated_page_starts.push(first_block);
        }
    }
    if candidates.is_empty() {
        return Ok(());
    }
    candidates.sort_unstable();
    let mut ranges: Vec<_> = candidates.iter().map(|&(block, _)| block..block + 1).collect();
    ranges.dedup();
    for current @ (block, location) in find_blocks(object_cache, base, &ranges).await? {
        if candidates.binary_search(&current).is_ok() {
            changes.push(Change::Copy { block, location });
        }
    }
    changes.sort_by_key(|change| change.get_range().start);
    Ok(())
}

fn estimate_stored_bytes(geometry: Geometry, changes: &[Change], edits: &TreeEdits) -> u64 {
    let mut page_count = ESTIMATED_FIXED_PAGE_COUNT + edits.relocated_pages.len() as u64;
    let (mut block_bytes, mut last_leaf) = (0, None);
    for change in changes {
        block_bytes += estimate_block_bytes(change);
        let leaf = Some(geometry.get_page_start(0, change.get_range().start));
        page_count += u64::from(std::mem::replace(&mut last_leaf, leaf) != leaf);
    }
    block_bytes + page_count * ESTIMATED_PAGE_BYTES
}

pub(super) fn estimate_block_bytes(change: &Change) -> u64 {
    match change {
        Change::Raw { data, .. } => (data.len() / BLOCK_SIZE * MAX_STORED_BLOCK_LENGTH) as u64,
        Change::Copy { location, .. } => location.length.into(),
        Change::Zero(_) | Change::Reference { .. } => 0,
    }
}

/// Stores the blocks of `changes`, and records their locations and the zero ranges in `edits`.
pub(super) async fn write_blocks(
    object_cache: &ObjectCache,
    writer: &mut SegmentWriter<'_>,
    changes: Vec<Change>,
    edits: &mut TreeEdits,
) -> Result<(), ObjectError> {
    let mut meter = WorkMeter::new(object_cache.get_runtime());
    let (max_copy_count, mut copy_count) = (object_cache.scale_batch_count(COPY_BATCH_COUNT), 0);
    // Each batch takes a round trip, so the changes that read nothing do not count.
    let is_batch_end = |change: &Change| {
        let is_copy = change.get_copied_block().is_some();
        copy_count += usize::from(is_copy);
        is_copy && copy_count % max_copy_count == 0
    };
    let batches: Vec<_> = changes.split_inclusive(is_batch_end).collect();
    let count_copied_bytes = |batch: &&[Change]| {
        batch.iter().filter_map(Change::get_copied_block).map(|copy| copy.1.length).sum()
    };
    let buffer_length = batches.iter().map(count_copied_bytes).max().unwrap_or(0);
    let _buffer_permit = object_cache.reserve_copy_buffer(buffer_length).await;
    for batch in batches {
        let copies: Vec<_> = batch.iter().filter_map(Change::get_copied_block).collect();
        let stored_blocks = object_cache.read_stored_blocks(&copies).await?;
        let mut stored_blocks = &stored_blocks[..];
        for change in batch {
            match change {
                Change::Zero(range) => add_zero_range(edits, range.clone()),
                Change::Raw { first_block, data } => {
                    let blocks = first_block.iterate_until(BlockIndex::MAX);
                    for (block, data) in blocks.zip(data.chunks(BLOCK_SIZE)) {
                        if is_zero_block(data) {
                            add_zero_range(edits, block..block + 1);
                        } else {
                            let builder = writer.get_block_builder().await;
                            edits.blocks.push((block, Some(builder.append_block(block, data))));
                        }
                        meter.add_work(1).await;
                    }
                }
                &Change::Copy { block, location } => {
                    let bytes;
                    (bytes, stored_blocks) = stored_blocks.split_at(location.length as usize);
                    let verified =
                        VerifiedBlock::verify(bytes, block, location).map_err(|cause| {
                            ObjectError::Corrupt {
                                key: keys::get_object_key(location.object),
                                cause,
                            }
                        })?;
                    let builder = writer.get_block_builder().await;
                    edits.blocks.push((block, Some(builder.copy_block(block, verified))));
                    meter.add_work(1).await;
                }
                &Change::Reference { block, location } => {
                    assert!(matches!(location.object, ObjectId::Segment(_)), "{change:?}");
                    edits.blocks.push((block, Some(location)));
                }
            }
        }
    }
    Ok(())
}

fn add_zero_range(edits: &mut TreeEdits, range: Range<BlockIndex>) {
    match edits.zero_ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => edits.zero_ranges.push(range),
    }
}
