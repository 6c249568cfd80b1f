//! Enumerates what a root references, or what differs between two roots.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::{EitherOrBoth, Itertools};
use snapdisk_format::page::MapPage;
use snapdisk_format::root::{Geometry, Root, RootPage, SegmentTable};
use snapdisk_format::{BlockIndex, Location};
use snapdisk_records::ObjectError;

use super::{ItemKind, MapItem, PAGE_BATCH_COUNT};
use crate::object_cache::{ObjectCache, WorkMeter};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    /// Only the old root references the item.
    Removed(MapItem),
    /// Only the new root references the item.
    Added(MapItem),
}

/// Calls `visit` once for each block and page of `root`. Blocks come in ascending order.
pub async fn walk_root(
    object_cache: &ObjectCache,
    root: &Root,
    mut visit: impl FnMut(MapItem) + Send,
) -> Result<(), ObjectError> {
    let visit = |(Difference::Added(item) | Difference::Removed(item))| visit(item);
    diff_roots(object_cache, &Root::default(), root, visit).await
}

/// Calls `visit` for each item that only one of the roots references, without loading the pages
/// that they share. The blocks of each root come in ascending order.
pub async fn diff_roots(
    object_cache: &ObjectCache,
    old: &Root,
    new: &Root,
    mut visit: impl FnMut(Difference) + Send,
) -> Result<(), ObjectError> {
    let visit = |difference| {
        visit(difference);
        BlockIndex::MAX
    };
    diff_window(object_cache, old, new, BlockIndex(0), visit).await
}

/// Like [`diff_roots`], for the blocks from `first_block` up to the lowest end that `visit` has
/// returned. It skips the subtrees outside that window, so its cost follows the window's size.
pub async fn diff_window(
    object_cache: &ObjectCache,
    old: &Root,
    new: &Root,
    first_block: BlockIndex,
    mut visit: impl FnMut(Difference) -> BlockIndex + Send,
) -> Result<(), ObjectError> {
    if old.page == new.page {
        return Ok(());
    }
    let locations: Vec<_> = old.page.into_iter().chain(new.page).collect();
    let mut pages = object_cache.load_pages::<RootPage>(&locations).await?.into_iter();
    let root_pages = [old, new].map(|root| root.page.and_then(|_| pages.next()));
    let [old_table, new_table] =
        root_pages.each_ref().map(|page| list_table_pages(page.as_deref()));
    let mut traversal =
        Traversal { object_cache, window: first_block..BlockIndex::MAX, visit: &mut visit };
    traversal.report_items(ItemKind::RootPage, [old.page, new.page]);
    for location in old_table.symmetric_difference(&new_table) {
        let locations = [&old_table, &new_table].map(|table| table.get(location).copied());
        traversal.report_items(ItemKind::TablePage, locations);
    }

    let [old_top, new_top] = root_pages.each_ref().map(|page| match page {
        Some(page) => Subtree::Top(page.geometry.get_top_level(), page.top_page.clone()),
        None => Subtree::Empty,
    });
    let geometries: Vec<_> = root_pages.iter().flatten().map(|page| page.geometry).collect();
    let comparisons = match geometries[..] {
        // Trees with different slot counts share no page.
        [old, new] if old.get_page_span(0) != new.get_page_span(0) => {
            vec![(old, [old_top, Subtree::Empty]), (new, [Subtree::Empty, new_top])]
        }
        [old, new] if old.get_top_level() < new.get_top_level() => vec![(new, [old_top, new_top])],
        _ => vec![(geometries[0], [old_top, new_top])],
    };
    for (geometry, tops) in comparisons {
        traversal
            .compare_subtrees(geometry, geometry.get_top_level(), vec![(BlockIndex(0), tops)])
            .await?;
    }
    Ok(())
}

/// Calls `visit` for the pages at `level`, given with their first blocks, and all below them.
pub(super) async fn walk_subtrees(
    object_cache: &ObjectCache,
    geometry: Geometry,
    level: u8,
    subtrees: &[(BlockIndex, Location)],
    mut visit: impl FnMut(MapItem) + Send,
) -> Result<(), ObjectError> {
    let pairs =
        subtrees.iter().map(|&(start, page)| (start, [Subtree::Empty, Subtree::Stored(page)]));
    let pairs = pairs.collect();
    let visit = &mut |(Difference::Added(item) | Difference::Removed(item))| {
        visit(item);
        BlockIndex::MAX
    };
    Traversal { object_cache, window: BlockIndex(0)..BlockIndex::MAX, visit }
        .compare_subtrees(geometry, level, pairs)
        .await
}

pub(super) fn list_table_pages(root_page: Option<&RootPage>) -> BTreeSet<Location> {
    match root_page.map(|page| &page.table) {
        Some(SegmentTable::Paged(pages)) => pages.iter().map(|page| page.get_location()).collect(),
        _ => BTreeSet::new(),
    }
}

#[derive(Clone)]
enum Subtree {
    Empty,
    Stored(Location),
    /// The top page of a tree, with its level. At a higher level it is its own first child.
    Top(u8, Arc<MapPage>),
}

impl Subtree {
    fn get_location(&self) -> Option<Location> {
        match self {
            Self::Stored(location) => Some(*location),
            Self::Empty | Self::Top(..) => None,
        }
    }

    /// A stored subtree takes its page from `pages`.
    fn take_page(&self, pages: &mut impl Iterator<Item = Arc<MapPage>>) -> Arc<MapPage> {
        match self {
            Self::Top(_, page) => page.clone(),
            Self::Stored(_) => pages.next().unwrap_or_default(),
            Self::Empty => Arc::default(),
        }
    }

    fn list_children(
        &self,
        level: u8,
        pages: &mut impl Iterator<Item = Arc<MapPage>>,
    ) -> Vec<(u8, Subtree)> {
        if matches!(self, Self::Top(top_level, _) if *top_level < level) {
            return vec![(0, self.clone())];
        }
        let page = self.take_page(pages);
        page.iterate().map(|(slot, location)| (slot, Self::Stored(location))).collect()
    }
}

/// The old and the new subtree from one first block.
type SubtreePair = (BlockIndex, [Subtree; 2]);

struct Traversal<'a> {
    object_cache: &'a ObjectCache,
    window: Range<BlockIndex>,
    visit: &'a mut (dyn FnMut(Difference) -> BlockIndex + Send),
}

impl Traversal<'_> {
    fn compare_subtrees(
        &mut self,
        geometry: Geometry,
        level: u8,
        pairs: Vec<SubtreePair>,
    ) -> BoxFuture<'_, Result<(), ObjectError>> {
        async move {
            let mut meter = WorkMeter::new(self.object_cache.get_runtime());
            // The children of interior pages are held in memory, so their batches are smaller.
            let batch_count = match level {
                0 => self.object_cache.scale_batch_count(PAGE_BATCH_COUNT),
                _ => PAGE_BATCH_COUNT / 4,
            };
            for batch in pairs.chunks(batch_count) {
                if batch[0].0 >= self.window.end {
                    break;
                }
                let subtrees = batch.iter().flat_map(|(_, pair)| pair);
                let locations: Vec<_> = subtrees.filter_map(Subtree::get_location).collect();
                let mut pages = self.object_cache.load_pages(&locations).await?.into_iter();
                let mut child_pairs = Vec::new();
                for &(first_block, ref pair) in batch {
                    let locations = pair.each_ref().map(Subtree::get_location);
                    self.report_items(ItemKind::MapPage { first_block }, locations);
                    if level == 0 {
                        let leaves = pair.each_ref().map(|side| side.take_page(&mut pages));
                        self.compare_leaves(first_block, leaves);
                        meter.add_work(2).await;
                        continue;
                    }
                    let children =
                        pair.each_ref().map(|side| side.list_children(level, &mut pages));
                    for (slot, pair) in pair_different_children(children) {
                        let span = geometry.get_slot_span(level);
                        let start = first_block + u64::from(slot) * span;
                        if start + span > self.window.start && start < self.window.end {
                            child_pairs.push((start, pair));
                        }
                    }
                    meter.add_work(4).await;
                }
                if level > 0 {
                    self.compare_subtrees(geometry, level - 1, child_pairs).await?;
                }
            }
            Ok(())
        }
        .boxed()
    }

    fn compare_leaves(&mut self, first_block: BlockIndex, [old, new]: [Arc<MapPage>; 2]) {
        old.visit_differences(&new, |slot, locations| {
            let block = first_block + u64::from(slot);
            if self.window.contains(&block) {
                self.report_items(ItemKind::Block(block), locations);
            }
        });
    }

    fn report_items(&mut self, kind: ItemKind, [old, new]: [Option<Location>; 2]) {
        let removed = old.map(|location| Difference::Removed(MapItem { kind, location }));
        let added = new.map(|location| Difference::Added(MapItem { kind, location }));
        for difference in removed.into_iter().chain(added) {
            self.window.end = self.window.end.min((self.visit)(difference));
        }
    }
}

fn pair_different_children(
    [old, new]: [Vec<(u8, Subtree)>; 2],
) -> impl Iterator<Item = (u8, [Subtree; 2])> {
    let slots = old.into_iter().merge_join_by(new, |old, new| old.0.cmp(&new.0));
    slots.filter_map(|slot| match slot {
        EitherOrBoth::Both((_, Subtree::Stored(old)), (_, Subtree::Stored(new))) if old == new => {
            None
        }
        EitherOrBoth::Both((slot, old), (_, new)) => Some((slot, [old, new])),
        EitherOrBoth::Left((slot, old)) => Some((slot, [old, Subtree::Empty])),
        EitherOrBoth::Right((slot, new)) => Some((slot, [Subtree::Empty, new])),
    })
}
