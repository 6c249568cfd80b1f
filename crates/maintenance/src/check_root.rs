//! Verification of one root, as its difference from another.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_blockmap::map::{Difference, ItemKind, diff_roots, diff_window, read_segment_table};
use snapdisk_format::keys::get_object_key;
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, DecodeError, Location, ObjectId, SegmentId};
use snapdisk_records::ObjectError;

use crate::Maintainer;

const BLOCKS_PER_READ: usize = 512;
const MAX_CONCURRENT_READS: usize = 8;

/// A summary of a root's map and table. It depends on no other root, so roots are read concurrently.
pub(crate) struct RootComparison {
    /// The change in the live bytes of each segment, counted from the two maps, modulo 2^64.
    live_byte_changes: BTreeMap<SegmentId, u64>,
    /// The end of the last added item in each object.
    pub required_lengths: BTreeMap<ObjectId, u64>,
    pub table: BTreeMap<SegmentId, u64>,
}

impl RootComparison {
    /// Fails unless the table of `root` agrees with its map, given that `base_table` does.
    pub fn check_table(
        &self,
        root: &Root,
        base_table: &BTreeMap<SegmentId, u64>,
    ) -> Result<(), ObjectError> {
        let mut counted_table = base_table.clone();
        for (&segment, &change) in &self.live_byte_changes {
            let live_bytes = counted_table.entry(segment).or_default();
            *live_bytes = live_bytes.wrapping_add(change);
        }
        counted_table.retain(|_, live_bytes| *live_bytes != 0);
        match root.page.filter(|_| counted_table != self.table) {
            None => Ok(()),
            Some(page) => {
                let cause = "the root's segment table differs from its map".to_owned();
                Err(report_inconsistency(get_object_key(page.object), cause))
            }
        }
    }
}

/// The lowest added blocks from some block on.
struct BlockWindow {
    blocks: Vec<(BlockIndex, Location)>,
    capacity: usize,
    /// Blocks from here on are left to the next window.
    end_block: BlockIndex,
}

impl BlockWindow {
    fn new(capacity: usize) -> Self {
        Self { blocks: Vec::new(), capacity, end_block: BlockIndex::MAX }
    }

    /// Returns the end of the window.
    fn add_difference(&mut self, difference: Difference) -> BlockIndex {
        if let Difference::Added(item) = difference
            && let ItemKind::Block(block) = item.kind
            && block < self.end_block
        {
            self.blocks.push((block, item.location));
            if self.blocks.len() >= self.capacity {
                self.end_block = block + 1;
            }
        }
        self.end_block
    }
}

impl Maintainer {
    /// Reads the pages that `root` does not share with `base` and, for `verify_data`, the blocks.
    pub(crate) async fn compare_roots(
        &self,
        base: &Root,
        root: &Root,
        verify_data: bool,
    ) -> Result<RootComparison, ObjectError> {
        let Self { limited_cache: object_cache, config, .. } = self;
        let object_cache = &object_cache.bypass_caches().enlarge_batches();
        let block_count = base.mapped_block_count.max(root.mapped_block_count);
        let _permit = self.check_budget.reserve_list(block_count).await;
        let (mut live_byte_changes, mut required_lengths) = (BTreeMap::new(), BTreeMap::new());
        let mut window = BlockWindow::new(config.max_listed_block_count);
        let count_differences = diff_roots(object_cache, base, root, |difference| {
            let (Difference::Added(item) | Difference::Removed(item)) = difference;
            let length = u64::from(item.location.length);
            let is_added = matches!(difference, Difference::Added(_));
            if let ObjectId::Segment(segment) = item.location.object {
                let change: &mut u64 = live_byte_changes.entry(segment).or_default();
                *change =
                    change.wrapping_add(if is_added { length } else { length.wrapping_neg() });
            }
            if is_added {
                let end = required_lengths.entry(item.location.object).or_default();
                *end = (u64::from(item.location.offset) + length).max(*end);
            }
            if verify_data {
                window.add_difference(difference);
            }
        });
        let ((), table) =
            futures::try_join!(count_differences, read_segment_table(object_cache, root))?;
        loop {
            let first_block = window.end_block;
            self.verify_blocks(window.blocks).await?;
            if first_block == BlockIndex::MAX {
                return Ok(RootComparison { live_byte_changes, required_lengths, table });
            }
            window = BlockWindow::new(config.max_listed_block_count);
            let visit = |difference| window.add_difference(difference);
            diff_window(object_cache, base, root, first_block, visit).await?;
        }
    }

    async fn verify_blocks(
        &self,
        mut blocks: Vec<(BlockIndex, Location)>,
    ) -> Result<(), ObjectError> {
        // In stored order, a batch needs the fewest GETs.
        blocks.sort_unstable_by_key(|&(_, location)| location);
        let blocks = &blocks;
        let verify_batch = |start: usize| async move {
            let batch = &blocks[start..blocks.len().min(start + BLOCKS_PER_READ)];
            let length: u32 = batch.iter().map(|(_, location)| location.length).sum();
            self.copy_limiter.acquire_bytes(length.into()).await;
            let _permit = self.verification_budget.reserve(length).await;
            self.limited_cache.bypass_caches().read_stored_blocks(batch).await.map(drop)
        };
        let starts = stream::iter((0..blocks.len()).step_by(BLOCKS_PER_READ));
        starts.map(verify_batch).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await
    }
}

pub(crate) fn report_inconsistency(key: String, cause: String) -> ObjectError {
    ObjectError::Corrupt { key, cause: DecodeError::Malformed(cause) }
}
