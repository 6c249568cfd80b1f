//! Verification of one root, as its difference from another.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use snapdisk_blockmap::map::{Difference, ItemKind, diff_roots, diff_window, read_segment_table};
use snapdisk_format::keys::{get_object_key, parse_object_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, DecodeError, Location, ObjectId, SegmentId, VolumeId};
use snapdisk_records::{ObjectError, read_manifest};

use crate::Maintainer;
use crate::usage::{Usage, UsageReader};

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
    /// `root` is one of `manifest`.
    pub(crate) async fn compare_roots(
        &self,
        manifest: &Manifest,
        base: &Root,
        root: &Root,
        verify_data: bool,
    ) -> Result<RootComparison, ObjectError> {
        let Self { limited_cache: object_cache, config, .. } = self;
        let object_cache = &object_cache.bypass_caches_with_store(&self.store).enlarge_batches();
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
        let mut roots = [base.clone(), root.clone()];
        loop {
            let first_block = window.end_block;
            self.verify_blocks(manifest.id, window.blocks).await?;
            if first_block == BlockIndex::MAX {
                return Ok(RootComparison { live_byte_changes, required_lengths, table });
            }
            loop {
                window = BlockWindow::new(config.max_listed_block_count);
                let visit = |difference| window.add_difference(difference);
                let listing = diff_window(object_cache, &roots[0], &roots[1], first_block, visit);
                let Err(error) = listing.await else { break };
                // The pages of a replaced root are collected. Its successor has the remaining blocks.
                let current = read_manifest(&self.store, manifest.id).await?;
                let is_own_base = manifest.iterate_roots().any(|listed| listed == base);
                let base = match is_own_base && base.page.is_some() {
                    true => find_successor(manifest, &current, base).unwrap_or_default(),
                    false => base.clone(),
                };
                let successors = find_successor(manifest, &current, root).map(|root| [base, root]);
                match successors.filter(|successors| *successors != roots) {
                    Some(successors) if !self.is_damage_confirmed(&current, &error).await => {
                        roots = successors;
                    }
                    _ => return Err(error),
                }
            }
        }
    }

    /// Reports whether no collection can have caused `error`, which preceded the read of `current`.
    pub(crate) async fn is_damage_confirmed(
        &self,
        current: &Manifest,
        error: &ObjectError,
    ) -> bool {
        match find_missing_segment(error) {
            Some(segment) => {
                self.read_usage(current).await.is_ok_and(|usage| usage.contains_key(&segment))
            }
            None => !matches!(error, ObjectError::Missing { .. }),
        }
    }

    pub(crate) async fn read_usage(&self, manifest: &Manifest) -> Result<Usage, ObjectError> {
        Ok(UsageReader::default().read_usage(&self.object_cache, manifest, &[]).await?.0)
    }

    /// Skips the blocks of segments that `volume` no longer references, and that were collected.
    async fn verify_blocks(
        &self,
        volume: VolumeId,
        mut blocks: Vec<(BlockIndex, Location)>,
    ) -> Result<(), ObjectError> {
        // In stored order, a batch needs the fewest GETs.
        blocks.sort_unstable_by_key(|&(_, location)| location);
        while let Some((verified_count, error)) = self.find_first_failure(&blocks).await {
            let Some(segment) = find_missing_segment(&error) else { return Err(error) };
            let current = read_manifest(&self.store, volume).await?;
            let usage = match self.read_usage(&current).await {
                Err(error) if !error.is_damage() => return Err(error),
                result => result.ok(),
            };
            let usage = usage.filter(|usage| !usage.contains_key(&segment)).ok_or(error)?;
            blocks.drain(..verified_count);
            blocks.retain(|(_, location)| match location.object {
                ObjectId::Segment(segment) => usage.contains_key(&segment),
                ObjectId::LogEntry { .. } => true,
            });
        }
        Ok(())
    }

    /// Returns the number of blocks before the first batch that fails, and its error.
    async fn find_first_failure(
        &self,
        blocks: &[(BlockIndex, Location)],
    ) -> Option<(usize, ObjectError)> {
        let verify_batch = |start: usize| async move {
            let batch = &blocks[start..blocks.len().min(start + BLOCKS_PER_READ)];
            let length: u32 = batch.iter().map(|(_, location)| location.length).sum();
            self.copy_limiter.acquire_bytes(length.into()).await;
            let _permit = self.verification_budget.reserve(length).await;
            let object_cache = self.limited_cache.bypass_caches_with_store(&self.store);
            let result = object_cache.read_stored_blocks(batch).await;
            result.err().map(|error| (start, error))
        };
        let starts = stream::iter((0..blocks.len()).step_by(BLOCKS_PER_READ));
        let results = starts.map(verify_batch).buffered(MAX_CONCURRENT_READS);
        results.filter_map(std::future::ready).next().await
    }
}

fn find_missing_segment(error: &ObjectError) -> Option<SegmentId> {
    let ObjectError::Missing { key } = error else { return None };
    match parse_object_key(key)? {
        ObjectId::Segment(segment) => Some(segment),
        ObjectId::LogEntry { .. } => None,
    }
}

/// Returns the root in `current` of a snapshot that has `root` in `old` or, if none had, of the head.
fn find_successor(old: &Manifest, current: &Manifest, root: &Root) -> Option<Root> {
    let mut snapshots = old.snapshots.iter().filter(|snapshot| snapshot.root == *root);
    let snapshot = snapshots.find_map(|snapshot| current.find_snapshot(snapshot.id));
    snapshot.map(|found| &found.root).or((old.root == *root).then_some(&current.root)).cloned()
}

pub(crate) fn report_inconsistency(key: String, cause: String) -> ObjectError {
    ObjectError::Corrupt { key, cause: DecodeError::Malformed(cause) }
}
