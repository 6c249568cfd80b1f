//! Finds the locations of blocks.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use snapdisk_format::page::MapPage;
use snapdisk_format::root::{Geometry, Root, RootPage};
use snapdisk_format::{BlockIndex, Location};
use snapdisk_records::ObjectError;

use super::PAGE_BATCH_COUNT;
use crate::object_cache::{ObjectCache, PrefetchKind, WorkMeter};

/// The budget that pays for fetching pages.
#[derive(Clone, Copy)]
pub(crate) enum PageAccess {
    Demand,
    Prefetch(PrefetchKind),
}

/// Returns the mapped blocks within `ranges`, which are ascending and disjoint.
pub async fn find_blocks(
    object_cache: &ObjectCache,
    root: &Root,
    ranges: &[Range<BlockIndex>],
) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
    let mut blocks = Vec::new();
    let mut visit = |block, location| blocks.push((block, location));
    visit_blocks(object_cache, root, ranges, PageAccess::Demand, &mut visit).await?;
    Ok(blocks)
}

/// Calls `visit` for each mapped block within the ascending and disjoint `ranges`, in order.
pub(crate) async fn visit_blocks(
    object_cache: &ObjectCache,
    root: &Root,
    ranges: &[Range<BlockIndex>],
    access: PageAccess,
    visit: &mut (impl FnMut(BlockIndex, Location) + Send),
) -> Result<(), ObjectError> {
    let (Some(location), Some(first), Some(last)) = (root.page, ranges.first(), ranges.last())
    else {
        return Ok(());
    };
    let root_page = object_cache.load_page::<RootPage>(location).await?;
    let geometry = root_page.geometry;
    let mut lookup = Lookup { object_cache, geometry, ranges, access, visit };

    // Most reads are within one leaf, and follow one path without allocating.
    let (mut level, mut first_block) = (geometry.get_top_level(), BlockIndex(0));
    let mut cached_page: Option<Arc<MapPage>> = None;
    while level > 0 && first.start.0 < geometry.get_capacity() {
        let child_start = geometry.get_page_start(level - 1, first.start);
        if last.end > child_start + geometry.get_slot_span(level) {
            break;
        }
        let page = cached_page.as_ref().unwrap_or(&root_page.top_page);
        let Some(child) = page.get_location(geometry.get_slot(level, first.start)) else {
            return Ok(());
        };
        let child_page = match (object_cache.get_cached_page(child), access) {
            (Some(child_page), _) => child_page,
            (None, PageAccess::Demand) => {
                load_child_page(object_cache, page, child).boxed().await?
            }
            (None, PageAccess::Prefetch(_)) => break,
        };
        (level, first_block, cached_page) = (level - 1, child_start, Some(child_page));
    }
    let page = cached_page.as_ref().unwrap_or(&root_page.top_page);
    if level == 0 {
        lookup.visit_leaf(first_block, page);
        return Ok(());
    }
    let mut children = Vec::new();
    lookup.list_children(level, first_block, page, &mut children);
    lookup.visit_subtrees(level - 1, children).await
}

/// Pages are small and a checkpoint stores siblings together. So the GET for one page brings many
/// others, and later reads nearby take one round trip instead of two.
async fn load_child_page(
    object_cache: &ObjectCache,
    parent: &MapPage,
    child: Location,
) -> Result<Arc<MapPage>, ObjectError> {
    object_cache.fetch_with_siblings(child, parent.iterate().map(|(_, sibling)| sibling)).await;
    object_cache.load_page(child).await
}

struct Lookup<'a, F> {
    object_cache: &'a ObjectCache,
    geometry: Geometry,
    ranges: &'a [Range<BlockIndex>],
    access: PageAccess,
    visit: &'a mut F,
}

impl<F: FnMut(BlockIndex, Location) + Send> Lookup<'_, F> {
    /// Visits the pages at `level`, given with their first blocks, and their descendants.
    fn visit_subtrees(
        &mut self,
        level: u8,
        subtrees: Vec<(BlockIndex, Location)>,
    ) -> BoxFuture<'_, Result<(), ObjectError>> {
        async move {
            let mut meter = WorkMeter::new(self.object_cache.get_runtime());
            for batch in subtrees.chunks(PAGE_BATCH_COUNT) {
                let locations: Vec<_> = batch.iter().map(|subtree| subtree.1).collect();
                if let PageAccess::Prefetch(kind) = self.access {
                    self.object_cache.prefetch_locations(&locations, kind).await;
                }
                let pages = self.object_cache.load_pages::<MapPage>(&locations).await?;
                let mut children = Vec::new();
                for (&(first_block, _), page) in batch.iter().zip(pages) {
                    match level {
                        0 => self.visit_leaf(first_block, &page),
                        _ => self.list_children(level, first_block, &page, &mut children),
                    }
                    meter.add_work(1).await;
                }
                if level > 0 {
                    self.visit_subtrees(level - 1, children).await?;
                }
            }
            Ok(())
        }
        .boxed()
    }

    fn visit_leaf(&mut self, first_block: BlockIndex, page: &MapPage) {
        for slots in list_slot_ranges(self.geometry, 0, first_block, self.ranges) {
            for (slot, location) in page.iterate_range(slots) {
                (self.visit)(first_block + u64::from(slot), location);
            }
        }
    }

    fn list_children(
        &self,
        level: u8,
        first_block: BlockIndex,
        page: &MapPage,
        children: &mut Vec<(BlockIndex, Location)>,
    ) {
        for slots in list_slot_ranges(self.geometry, level, first_block, self.ranges) {
            for (slot, location) in page.iterate_range(slots) {
                let start = first_block + u64::from(slot) * self.geometry.get_slot_span(level);
                // Several ranges can share a child.
                if children.last().is_none_or(|last| last.0 < start) {
                    children.push((start, location));
                }
            }
        }
    }
}

/// Returns the slots that each of `ranges` touches in the page at `level` from `first_block`.
fn list_slot_ranges(
    geometry: Geometry,
    level: u8,
    first_block: BlockIndex,
    ranges: &[Range<BlockIndex>],
) -> impl Iterator<Item = Range<u64>> {
    let end_block = first_block + geometry.get_page_span(level);
    let ranges = ranges[ranges.partition_point(|range| range.end <= first_block)..].iter();
    let ranges = ranges.take_while(move |range| range.start < end_block);
    ranges.filter(|range| !range.is_empty()).map(move |range| {
        let first_slot = geometry.get_slot(level, range.start.max(first_block));
        let last_slot = geometry.get_slot(level, range.end.min(end_block) - 1);
        first_slot.into()..u64::from(last_slot) + 1
    })
}
