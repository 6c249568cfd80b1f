//! Lists how two roots differ, in parts of bounded size.

use std::collections::BTreeMap;
use std::sync::Arc;

use snapdisk_blockmap::map::{Difference, ItemKind, MapItem, diff_window};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, Location};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Runtime, Task};

use crate::Context;

/// The differences within one range of blocks.
#[derive(Default)]
pub(crate) struct MapWindow {
    /// The new location of each changed block, or `None` for zeros.
    pub blocks: BTreeMap<BlockIndex, Option<Location>>,
    /// The pages that only the new root references. Another window may repeat one.
    pages: Vec<MapItem>,
}

impl MapWindow {
    /// Returns the blocks and pages that only the new root references, in ascending order of location.
    pub fn into_added_items(self) -> Vec<MapItem> {
        let mut items = self.pages;
        items.extend(self.blocks.into_iter().filter_map(|(block, location)| {
            Some(MapItem { kind: ItemKind::Block(block), location: location? })
        }));
        items.sort_unstable_by_key(|item| item.location);
        items
    }
}

/// Lists each window while the caller works on the previous one.
pub(crate) struct WindowReader {
    runtime: Runtime,
    comparison: Arc<Comparison>,
    next_window: Option<Task<Result<(MapWindow, BlockIndex), ObjectError>>>,
    is_started: bool,
}

impl WindowReader {
    pub fn new(context: &Context, object_cache: &ObjectCache, roots: [&Root; 2]) -> Self {
        let comparison = Arc::new(Comparison {
            object_cache: object_cache.clone(),
            roots: roots.map(Root::clone),
            max_block_count: context.config.max_listed_block_count.max(1),
        });
        Self { runtime: context.runtime.clone(), comparison, next_window: None, is_started: false }
    }

    /// Returns `None` after the last window.
    pub async fn read_window(&mut self) -> Result<Option<MapWindow>, ObjectError> {
        let (window, end_block) = match self.next_window.take() {
            Some(task) => task.await?,
            None if self.is_started => return Ok(None),
            None => self.comparison.clone().list_window(BlockIndex(0)).await?,
        };
        self.is_started = true;
        if end_block != BlockIndex::MAX {
            let listing = self.comparison.clone().list_window(end_block);
            self.next_window = Some(self.runtime.spawn_background(listing));
        }
        Ok(Some(window))
    }
}

struct Comparison {
    object_cache: ObjectCache,
    roots: [Root; 2],
    max_block_count: usize,
}

impl Comparison {
    /// Also returns the first block of the next window, or [`BlockIndex::MAX`] after the last one.
    async fn list_window(
        self: Arc<Self>,
        first_block: BlockIndex,
    ) -> Result<(MapWindow, BlockIndex), ObjectError> {
        let (mut window, mut end_block) = (MapWindow::default(), BlockIndex::MAX);
        let visit = |difference| {
            let (item, location) = match difference {
                Difference::Added(item) => (item, Some(item.location)),
                Difference::Removed(item) => (item, None),
            };
            match item.kind {
                ItemKind::Block(block) if block < end_block => {
                    let entry = window.blocks.entry(block).or_default();
                    *entry = location.or(*entry);
                    if window.blocks.len() > self.max_block_count {
                        end_block = window.blocks.pop_last().map_or(end_block, |last| last.0);
                    }
                }
                ItemKind::Block(_) => {}
                _ => window.pages.extend(location.map(|_| item)),
            }
            end_block
        };
        let [old, new] = &self.roots;
        diff_window(&self.object_cache, old, new, first_block, visit).await?;
        Ok((window, end_block))
    }
}

/// Returns the distinct, nonempty roots of `manifest`, in an order in which neighbors differ little.
pub(crate) fn list_distinct_roots(manifest: &Manifest) -> Vec<Root> {
    // Compaction gives the roots that it rewrites new identifiers, in the order of their snapshots.
    let mut snapshots = Vec::from_iter(&manifest.snapshots);
    snapshots.sort_by_key(|snapshot| snapshot.root_id);
    let roots = snapshots.into_iter().map(|snapshot| &snapshot.root).chain([&manifest.root]);
    let mut pages = std::collections::BTreeSet::new();
    roots.filter(|root| root.page.is_some_and(|page| pages.insert(page))).cloned().collect()
}

/// Splits `items` into batches of about `batch_bytes`, each from the segments of one volume.
pub(crate) fn split_batches(items: Vec<MapItem>, batch_bytes: u32) -> Vec<Vec<MapItem>> {
    let get_volume = |item: &MapItem| snapdisk_format::page::get_segment(item.location).volume;
    let mut length = 0;
    let is_same_batch = |last: &MapItem, next: &MapItem| {
        length += last.location.length;
        let is_same = length < batch_bytes && get_volume(last) == get_volume(next);
        length *= u32::from(is_same);
        is_same
    };
    items.chunk_by(is_same_batch).map(<[MapItem]>::to_vec).collect()
}

pub(crate) fn sum_lengths(items: &[MapItem]) -> u64 {
    items.iter().map(|item| u64::from(item.location.length)).sum()
}
