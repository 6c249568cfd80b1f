//! Writes the changed pages of the tree.
//!
//! A descent finds the pages on the paths to the edited blocks. An ascent then rewrites them level
//! by level, children first. Both hold one batch of pages at a time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use snapdisk_format::page::MapPage;
use snapdisk_format::root::{Geometry, RootPage};
use snapdisk_format::{BlockIndex, Location};
use snapdisk_records::ObjectError;

use super::diff::walk_subtrees;
use super::segment_writer::SegmentWriter;
use super::table::TableDelta;
use super::{ItemKind, PAGE_BATCH_COUNT};
use crate::object_cache::{ObjectCache, WorkMeter};

/// Rewriting a page costs about as much as compressing this many blocks.
const PAGE_WORK_UNITS: usize = 4;

/// The first block of a slot, and what the slot points to.
type SlotValue = (BlockIndex, Option<Location>);

#[derive(Default)]
pub(super) struct TreeEdits {
    /// New locations, in ascending order of block.
    pub(super) blocks: Vec<SlotValue>,
    /// Ascending, and disjoint from each other and from `blocks`.
    pub(super) zero_ranges: Vec<Range<BlockIndex>>,
    /// Pages that are rewritten even if they are unchanged.
    pub(super) relocated_pages: BTreeSet<Location>,
    /// The first blocks of the relocated map pages.
    pub(super) relocated_page_starts: Vec<BlockIndex>,
}

pub(super) struct WrittenTree {
    pub(super) geometry: Geometry,
    pub(super) top_page: Arc<MapPage>,
    pub(super) table_delta: TableDelta,
    pub(super) block_count_change: i64,
}

/// Applies `edits` to the tree of `base`, and writes all changed pages but the top one.
pub(super) async fn write_tree(
    object_cache: &ObjectCache,
    segment_writer: &mut SegmentWriter<'_>,
    base: &RootPage,
    edits: &TreeEdits,
) -> Result<WrittenTree, ObjectError> {
    let last_block = edits.blocks.last().map_or(BlockIndex(0), |edit| edit.0);
    let geometry = base.geometry.grow_to_cover(last_block);
    let mut writer = TreeWriter {
        object_cache,
        base,
        edits,
        geometry,
        table_delta: TableDelta::default(),
        block_count_change: 0,
        unmapped_subtrees: Vec::new(),
        meter: WorkMeter::new(object_cache.get_runtime()),
    };
    let touched_pages = writer.find_touched_pages().await?;
    let mut updates = edits.blocks.clone();
    for (level, pages) in (0..geometry.get_top_level()).zip(touched_pages) {
        updates = writer.write_level(segment_writer, level, &pages, &updates).await?;
    }
    let top_level = geometry.get_top_level();
    let old_top = writer.get_unstored_page(top_level, BlockIndex(0));
    let top_page =
        writer.edit_page(top_level, BlockIndex(0), &old_top, &updates).map_or(old_top, Arc::new);
    writer.release_unmapped_subtrees(top_level).await?;
    let TreeWriter { table_delta, block_count_change, .. } = writer;
    Ok(WrittenTree { geometry, top_page, table_delta, block_count_change })
}

struct TreeWriter<'a> {
    object_cache: &'a ObjectCache,
    base: &'a RootPage,
    edits: &'a TreeEdits,
    /// The geometry of the new tree, which can be higher than the base.
    geometry: Geometry,
    table_delta: TableDelta,
    block_count_change: i64,
    /// Children of the current level's pages that a zero range covers completely.
    unmapped_subtrees: Vec<(BlockIndex, Location)>,
    meter: WorkMeter<'a>,
}

impl TreeWriter<'_> {
    /// Returns ascending blocks whose paths contain every page that may need rewriting. Of a zero
    /// range only the ends count: the pages between them are unmapped as a whole.
    fn list_touched_blocks(&self) -> Vec<BlockIndex> {
        let TreeEdits { blocks, zero_ranges, relocated_page_starts, .. } = self.edits;
        let range_ends = zero_ranges.iter().flat_map(|range| [range.start, range.end - 1]);
        let mut touched: Vec<_> = range_ends.chain(relocated_page_starts.iter().copied()).collect();
        touched.retain(|&block| block.0 < self.base.geometry.get_capacity());
        // When the tree grows, the old top page becomes a stored page.
        touched.extend((self.geometry != self.base.geometry).then_some(BlockIndex(0)));
        touched.extend(blocks.iter().map(|edit| self.geometry.get_page_start(0, edit.0)).dedup());
        touched.sort_unstable();
        touched
    }

    /// Returns the touched pages of each level from the leaves up, with their old locations.
    async fn find_touched_pages(&mut self) -> Result<Vec<Vec<SlotValue>>, ObjectError> {
        let geometry = self.geometry;
        let touched_blocks = self.list_touched_blocks();
        let mut levels = vec![vec![(BlockIndex(0), None)]];
        for level in (1..=geometry.get_top_level()).rev() {
            let starts = touched_blocks.iter().map(|&b| geometry.get_page_start(level - 1, b));
            let starts: Vec<_> = starts.dedup().collect();
            let (mut children, mut rest) = (Vec::with_capacity(starts.len()), &starts[..]);
            for batch in levels[0].chunks(PAGE_BATCH_COUNT) {
                for (parent, page) in batch.iter().zip(self.load_pages(level, batch).await?) {
                    let end_block = parent.0 + geometry.get_page_span(level);
                    let count = rest.partition_point(|&start| start < end_block);
                    for &start in &rest[..count] {
                        children.push((start, page.get_location(geometry.get_slot(level, start))));
                    }
                    rest = &rest[count..];
                    self.meter.add_work(1).await;
                }
            }
            levels.insert(0, children);
        }
        Ok(levels)
    }

    /// Applies `updates` to the touched `pages` of one level. Returns the updates of their parents.
    async fn write_level(
        &mut self,
        segment_writer: &mut SegmentWriter<'_>,
        level: u8,
        pages: &[SlotValue],
        mut updates: &[SlotValue],
    ) -> Result<Vec<SlotValue>, ObjectError> {
        let mut parent_updates = Vec::new();
        for batch in pages.chunks(self.object_cache.scale_batch_count(PAGE_BATCH_COUNT)) {
            let old_pages = self.load_pages(level, batch).await?;
            for (&(first_block, old_location), old_page) in batch.iter().zip(old_pages) {
                let end_block = first_block + self.geometry.get_page_span(level);
                let count = updates.partition_point(|update| update.0 < end_block);
                let edited = self.edit_page(level, first_block, &old_page, &updates[..count]);
                updates = &updates[count..];
                let needs_location = match old_location {
                    Some(location) => self.edits.relocated_pages.contains(&location),
                    None => !old_page.is_empty(),
                };
                if let Some(page) = edited.or_else(|| needs_location.then(|| (*old_page).clone())) {
                    let location = match page.is_empty() {
                        true => None,
                        false => Some(segment_writer.append_page(page).await),
                    };
                    parent_updates.push((first_block, location));
                }
                self.meter.add_work(PAGE_WORK_UNITS).await;
            }
            self.release_unmapped_subtrees(level).await?;
        }
        Ok(parent_updates)
    }

    /// Applies `updates` and the zero ranges to a page. Returns `None` if it is unchanged.
    fn edit_page(
        &mut self,
        level: u8,
        first_block: BlockIndex,
        page: &MapPage,
        updates: &[SlotValue],
    ) -> Option<MapPage> {
        let (geometry, zero_ranges) = (self.geometry, &self.edits.zero_ranges);
        let slot_span = geometry.get_slot_span(level);
        let mut changes = Vec::with_capacity(updates.len());
        changes.extend(updates.iter().map(|&(start, new)| (geometry.get_slot(level, start), new)));
        let end_block = first_block + geometry.get_page_span(level);
        let zero_ranges =
            &zero_ranges[zero_ranges.partition_point(|range| range.end <= first_block)..];
        let mut unmapped_slots = Vec::new();
        for range in zero_ranges.iter().take_while(|range| range.start < end_block) {
            let first_slot = (range.start.max(first_block) - first_block).div_ceil(slot_span);
            let covered_slots = first_slot..(range.end - first_block) / slot_span;
            for (slot, location) in page.iterate_range(covered_slots) {
                let start = first_block + u64::from(slot) * slot_span;
                if updates.binary_search_by_key(&start, |update| update.0).is_ok() {
                    continue;
                }
                if level == 0 {
                    changes.push((slot, None));
                } else {
                    self.unmapped_subtrees.push((start, location));
                    unmapped_slots.push((slot, None));
                }
            }
        }
        changes.retain(|&(slot, new_location)| {
            let old_location = page.get_location(slot);
            if old_location == new_location {
                return false;
            }
            old_location.inspect(|&location| self.table_delta.remove_reference(location));
            new_location.inspect(|&location| self.table_delta.add_reference(location));
            if level == 0 {
                self.block_count_change +=
                    i64::from(new_location.is_some()) - i64::from(old_location.is_some());
            }
            true
        });
        // `release_unmapped_subtrees` removes their references.
        changes.extend(unmapped_slots);
        (!changes.is_empty()).then(|| page.replace_slots(&changes))
    }

    /// Removes the subtrees that were unmapped from pages at `level` from the segment table.
    async fn release_unmapped_subtrees(&mut self, level: u8) -> Result<(), ObjectError> {
        let subtrees = std::mem::take(&mut self.unmapped_subtrees);
        if subtrees.is_empty() {
            return Ok(());
        }
        walk_subtrees(self.object_cache, self.geometry, level - 1, &subtrees, |item| {
            self.table_delta.remove_reference(item.location);
            self.block_count_change -= i64::from(matches!(item.kind, ItemKind::Block(_)));
        })
        .await
    }

    async fn load_pages(
        &self,
        level: u8,
        pages: &[SlotValue],
    ) -> Result<Vec<Arc<MapPage>>, ObjectError> {
        let locations: Vec<_> = pages.iter().filter_map(|page| page.1).collect();
        let mut stored_pages = self.object_cache.load_pages(&locations).await?.into_iter();
        let pages = pages.iter().map(|&(first_block, location)| {
            let stored_page = location.and_then(|_| stored_pages.next());
            stored_page.unwrap_or_else(|| self.get_unstored_page(level, first_block))
        });
        Ok(pages.collect())
    }

    /// Returns a page that has no location in the base: its top page, or an empty one.
    fn get_unstored_page(&self, level: u8, first_block: BlockIndex) -> Arc<MapPage> {
        match (level, first_block) == (self.base.geometry.get_top_level(), BlockIndex(0)) {
            true => self.base.top_page.clone(),
            false => Arc::default(),
        }
    }
}
