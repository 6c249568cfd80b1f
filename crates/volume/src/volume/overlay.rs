//! The writes that the manifest's root does not contain yet.

use std::ops::Range;
use std::sync::Arc;

use snapdisk_format::log::BatchLayout;
use snapdisk_format::{BlockIndex, WriteSequence};

use super::batch::{Batch, Source};
use super::extent_map::ExtentMap;

/// The extents of a layer that a task visits before it lets other tasks run.
pub(super) const EXTENTS_PER_YIELD: usize = 2048;

/// The batch that last wrote each block.
#[derive(Clone, Default)]
pub(super) struct Layer(ExtentMap<BatchHandle>);

#[derive(Clone)]
struct BatchHandle(Arc<Batch>);

impl PartialEq for BatchHandle {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Default)]
pub(super) struct Overlay {
    /// Writes since the last checkpoint started.
    active: Layer,
    /// Older writes, which a checkpoint is uploading or has failed to upload.
    frozen: Option<Arc<Layer>>,
}

impl Layer {
    /// Adds a batch that is in the store.
    pub fn insert_layout(&mut self, layout: &BatchLayout) {
        let batch = Arc::new(Batch::from_layout(layout));
        let extents = layout.extents.iter().map(|extent| {
            extent.first_block..extent.first_block + extent.block_lengths.len() as u64
        });
        for blocks in layout.zero_ranges.iter().cloned().chain(extents) {
            self.0.insert_extent(blocks, BatchHandle(batch.clone()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.iterate_extents().next().is_none()
    }

    pub fn iterate_extents(&self) -> impl Iterator<Item = (Range<BlockIndex>, &Batch)> {
        self.0
            .iterate_extents(BlockIndex(0)..BlockIndex::MAX)
            .map(|(blocks, batch)| (blocks, &*batch.0))
    }

    /// Visits `range` in ascending order. A gap between writes has no batch.
    fn visit_extents(
        &self,
        range: Range<BlockIndex>,
        mut visit: impl FnMut(Range<BlockIndex>, Option<&Batch>),
    ) {
        let mut next_block = range.start;
        for (blocks, batch) in self.0.iterate_extents(range.clone()) {
            if next_block < blocks.start {
                visit(next_block..blocks.start, None);
            }
            next_block = blocks.end;
            visit(blocks, Some(&batch.0));
        }
        if next_block < range.end {
            visit(next_block..range.end, None);
        }
    }
}

impl Overlay {
    pub fn insert(&mut self, blocks: Range<BlockIndex>, batch: &Arc<Batch>) {
        self.active.0.insert_extent(blocks, BatchHandle(batch.clone()));
    }

    pub fn insert_layout(&mut self, layout: &BatchLayout) {
        self.active.insert_layout(layout);
    }

    /// Visits `range` in ascending order. Blocks without a source are as in the root.
    pub fn visit_sources(
        &self,
        range: Range<BlockIndex>,
        mut visit: impl FnMut(Range<BlockIndex>, Option<Source>),
    ) {
        let mut visit_extent = |blocks: Range<BlockIndex>, batch: Option<&Batch>| match batch {
            Some(batch) => {
                batch.visit_sources(blocks, &mut |blocks, source| visit(blocks, Some(source)))
            }
            None => visit(blocks, None),
        };
        self.active.visit_extents(range, |blocks, batch| match (batch, &self.frozen) {
            (None, Some(frozen)) => frozen.visit_extents(blocks, &mut visit_extent),
            _ => visit_extent(blocks, batch),
        });
    }

    /// Returns a sequence that covers every write to `range` that is not durable.
    pub fn find_last_sequence(&self, range: Range<BlockIndex>) -> WriteSequence {
        (std::iter::once(&self.active).chain(self.frozen.as_deref()))
            .flat_map(|layer| layer.0.iterate_extents(range.clone()))
            .map(|(_, batch)| batch.0.get_last_sequence())
            .max()
            .unwrap_or_default()
    }

    /// Returns the longest prefix of `range` of which no layer has more than `max_block_count` blocks.
    pub fn limit_range(
        &self,
        mut range: Range<BlockIndex>,
        max_block_count: u64,
    ) -> Range<BlockIndex> {
        for layer in std::iter::once(&self.active).chain(self.frozen.as_deref()) {
            let mut remaining_count = max_block_count;
            for (blocks, _) in layer.0.iterate_extents(range.clone()) {
                if blocks.end - blocks.start > remaining_count {
                    range.end = blocks.start + remaining_count;
                    break;
                }
                remaining_count -= blocks.end - blocks.start;
            }
        }
        range
    }

    /// Returns all writes so far. They stay readable until [`Overlay::remove_frozen`].
    pub fn freeze(&mut self) -> Arc<Layer> {
        let mut layer = std::mem::take(&mut self.active);
        if let Some(older) = self.frozen.take() {
            let newer = std::mem::replace(&mut layer, Arc::unwrap_or_clone(older));
            for (blocks, batch) in newer.0.iterate_extents(BlockIndex(0)..BlockIndex::MAX) {
                layer.0.insert_extent(blocks, batch.clone());
            }
        }
        self.frozen.insert(Arc::new(layer)).clone()
    }

    /// `layer` must have the same content as the frozen writes.
    pub fn replace_frozen(&mut self, layer: Layer) {
        self.frozen = Some(Arc::new(layer));
    }

    pub fn remove_frozen(&mut self) {
        self.frozen = None;
    }
}
