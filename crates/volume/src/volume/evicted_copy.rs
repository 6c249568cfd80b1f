//! Copies evicted batches from the owner's replica into the volume's own segments.
//!
//! A checkpoint normally copies such a batch from its entry, once that is stored. While the log's shard is
//! down, no entry is stored.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rangemap::RangeSet;
use snapdisk_blockmap::map::{Change, write_streamed_blocks};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, Location, WriteSequence};
use snapdisk_records::ObjectError;

use super::Volume;
use super::batch::EvictedBatch;
use super::overlay::{EXTENTS_PER_YIELD, Layer};
use super::state::State;

/// Batches are read concurrently in groups of at most this count and size. A larger batch is read by itself.
const MAX_GROUP_BATCH_COUNT: usize = 16;
const MAX_GROUP_BYTES: u64 = 1 << 20;

/// An evicted batch, and the extents of a layer that it has written.
type EvictedExtents = (EvictedBatch, Vec<Range<BlockIndex>>);

/// The extents of one layer that have been copied. Their blocks without a location are zeros.
#[derive(Default)]
pub(super) struct CopiedExtents {
    extents: RangeSet<BlockIndex>,
    locations: BTreeMap<BlockIndex, Location>,
}

impl CopiedExtents {
    /// Returns `false`, and appends nothing, if `extent` has not been copied.
    pub fn append_changes(&self, changes: &mut Vec<Change>, extent: Range<BlockIndex>) -> bool {
        if !self.extents.contains(&extent.start) {
            return false;
        }
        let mut next_block = extent.start;
        for (&block, &location) in self.locations.range(extent.clone()) {
            if next_block < block {
                changes.push(Change::Zero(next_block..block));
            }
            changes.push(Change::Reference { block, location });
            next_block = block + 1;
        }
        if next_block < extent.end {
            changes.push(Change::Zero(next_block..extent.end));
        }
        true
    }
}

impl Volume {
    /// Adds the evicted extents of `layer` to `copied`, except those that the replica cannot supply. The caller
    /// must hold the manifest lock until it has referenced them, since the watermark may otherwise pass their segments.
    pub(super) async fn copy_evicted_extents(
        &self,
        object_cache: &ObjectCache,
        layer: &Layer,
        copied: &mut CopiedExtents,
    ) -> Result<(), ObjectError> {
        let groups = group_batches(self.list_evicted_extents(layer, &copied.extents).await);
        let extents = groups.iter().flatten().flat_map(|(_, extents)| extents);
        let block_count: u64 = extents.map(|extent| extent.end - extent.start).sum();
        let mut read_extents = Vec::new();
        let read_group = |group| self.read_evicted_group(group);
        let changes = stream::iter(groups).then(read_group).map(|(extents, changes)| {
            read_extents.extend(extents);
            changes
        });
        let allocate_segment = || self.0.state.update(State::allocate_segment);
        let estimated_bytes = block_count.saturating_mul(BLOCK_SIZE as u64);
        let locations = write_streamed_blocks(
            object_cache,
            changes.boxed(),
            estimated_bytes,
            &allocate_segment,
        );
        copied.locations.extend(locations.await?);
        copied.extents.extend(read_extents);
        Ok(())
    }

    /// Returns the batches in write order, which is that of the replica file.
    async fn list_evicted_extents(
        &self,
        layer: &Layer,
        excluded: &RangeSet<BlockIndex>,
    ) -> Vec<EvictedExtents> {
        let mut batches = BTreeMap::<WriteSequence, EvictedExtents>::new();
        for (position, (extent, batch)) in (1..).zip(layer.iterate_extents()) {
            if !excluded.contains(&extent.start)
                && let Some(evicted) = batch.get_evicted_batch()
            {
                // Each write belongs to one batch, so the sequence identifies it.
                let entry = batches.entry(batch.get_last_sequence());
                entry.or_insert((evicted, Vec::new())).1.push(extent);
            }
            if position % EXTENTS_PER_YIELD == 0 {
                self.0.context.runtime.yield_now().await;
            }
        }
        batches.into_values().collect()
    }

    /// Returns the extents that the replica has supplied, and their blocks that are not zeros.
    async fn read_evicted_group(
        &self,
        group: Vec<EvictedExtents>,
    ) -> (Vec<Range<BlockIndex>>, Vec<Change>) {
        let read_batch = |(batch, extents): EvictedExtents| async move {
            let _slots = self.reserve_evicted_read(&batch).await;
            let changes = batch.read_changes(extents.clone()).await?;
            self.0.context.runtime.mark_coverage("evicted_batch_copied");
            Some((extents, changes))
        };
        let (mut all_extents, mut all_changes) = (Vec::new(), Vec::new());
        let results = join_all(group.into_iter().map(read_batch)).await;
        for (extents, changes) in results.into_iter().flatten() {
            all_extents.extend(extents);
            all_changes.extend(changes);
        }
        (all_extents, all_changes)
    }
}

fn group_batches(batches: Vec<EvictedExtents>) -> Vec<Vec<EvictedExtents>> {
    let (mut groups, mut group_bytes) = (Vec::<Vec<_>>::new(), 0);
    for (batch, extents) in batches {
        group_bytes += batch.size_bytes;
        match groups.last_mut() {
            Some(group)
                if group.len() < MAX_GROUP_BATCH_COUNT && group_bytes <= MAX_GROUP_BYTES =>
            {
                group.push((batch, extents))
            }
            _ => {
                group_bytes = batch.size_bytes;
                groups.push(vec![(batch, extents)]);
            }
        }
    }
    groups
}
