//! Reads: the overlay first, then the block map.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use snapdisk_blockmap::block_range::{clip_to_request, slice_request};
use snapdisk_blockmap::reader::rejection::delay_rejected_read;
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::TenantId;

use super::batch::{EVICTED_BATCH_POLL_INTERVAL, EvictedBatch, Source};
use super::state::State;
use super::{Session, VolumeError};

/// Bounds the time for which a query of data ranges keeps the volume's lock and its thread.
const MAX_OVERLAY_BLOCKS_PER_STEP: u64 = 1024;

/// Where consecutive blocks were at one instant. Equal plans yield equal content.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct ReadPlan {
    blocks: Range<BlockIndex>,
    overlay_sources: Vec<(Range<BlockIndex>, Source)>,
    root_ranges: Vec<Range<BlockIndex>>,
    /// The default if `root_ranges` is empty.
    root: Root,
}

impl ReadPlan {
    pub fn new(state: &State, blocks: Range<BlockIndex>) -> Self {
        let (mut overlay_sources, mut root_ranges) = (Vec::new(), Vec::new());
        state.get_overlay().visit_sources(blocks.clone(), |blocks, source| match source {
            Some(Source::Zeros) => {}
            Some(source) => overlay_sources.push((blocks, source)),
            None => root_ranges.push(blocks),
        });
        let root = if root_ranges.is_empty() {
            Root::default()
        } else {
            state.get_manifest().root.clone()
        };
        Self { blocks, overlay_sources, root_ranges, root }
    }
}

impl Session {
    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, VolumeError> {
        // The confirmation follows the lookup, which could otherwise find a fenced write, and
        // overlaps the fetches.
        let (_, data, confirmation) =
            self.read_with_plan(offset, length.into(), || self.confirm_reply()).await?;
        confirmation.await?;
        Ok(slice_request(data.into(), offset, length))
    }

    /// Returns the ascending byte ranges that may hold data. The rest reads as zeros.
    pub async fn get_data_ranges(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Vec<Range<u64>>, VolumeError> {
        let mut remaining =
            self.read_when_serving(|state| state.check_range(offset, length)).await?;
        let mut blocks = RangeSet::new();
        while !remaining.is_empty() {
            let create_plan = |state: &State| {
                let step =
                    state.get_overlay().limit_range(remaining.clone(), MAX_OVERLAY_BLOCKS_PER_STEP);
                Ok(ReadPlan::new(state, step))
            };
            let mut plan = self.read_when_serving(create_plan).await?;
            blocks.extend(loop {
                match self.find_data_blocks(&plan).await {
                    Ok(blocks) => break blocks,
                    Err(error) => plan = self.renew_plan(plan, error).await?,
                }
            });
            remaining.start = plan.blocks.end;
            self.volume.0.context.runtime.yield_now().await;
        }
        self.confirm_reply().await?;
        Ok(clip_to_request(blocks, offset, length))
    }

    /// Makes the applied writes to a range durable. Returns at once if they already are.
    pub async fn flush_range(&self, offset: u64, length: u64) -> Result<(), VolumeError> {
        let find_volatile_write = |state: &State| {
            let applied = state.get_applied_position().sequence;
            let durable = state.get_durable_position().sequence;
            let overlay = state.get_overlay();
            let searchable_blocks = state.check_range(offset, length).ok().filter(|blocks| {
                applied > durable
                    && state.check_not_ended().is_ok()
                    && overlay.limit_range(blocks.clone(), MAX_OVERLAY_BLOCKS_PER_STEP) == *blocks
            });
            let sequence = searchable_blocks.map_or(applied, |it| overlay.find_last_sequence(it));
            (sequence > durable).then_some(sequence)
        };
        // A read that has its data must not wait for a paused volume.
        match self.volume.0.state.read(find_volatile_write) {
            Some(sequence) => self.wait_until_durable(sequence).await,
            None => Ok(()),
        }
    }

    /// Call it before a read that has waited in the server for other reads.
    pub fn clear_miss_history(&self) {
        self.volume.0.reader.clear_miss_history();
    }

    /// Loads a range into the caches.
    pub async fn prefetch(&self, offset: u64, length: u64) -> Result<(), VolumeError> {
        let locate = |state: &State| {
            Ok((state.check_range(offset, length)?, state.get_manifest().root.clone()))
        };
        let (blocks, root) = self.read_when_serving(locate).await?;
        self.volume.0.reader.prefetch(&root, blocks).await;
        self.wait_for_lease().await
    }

    /// Reads whole blocks. Also returns the plan that found them, and the output of the call of
    /// `after_lookup` that followed its creation. It does not check the lease.
    pub(super) async fn read_with_plan<T>(
        &self,
        offset: u64,
        length: u64,
        after_lookup: impl Fn() -> T,
    ) -> Result<(ReadPlan, Vec<u8>, T), VolumeError> {
        let mut plan = self.create_plan(offset, length).await?;
        loop {
            let output = after_lookup();
            match self.read_planned_blocks(&plan).await {
                Ok(Some(data)) => return Ok((plan, data, output)),
                Ok(None) => {
                    self.volume.0.context.runtime.sleep(EVICTED_BATCH_POLL_INTERVAL).await;
                    plan = self.create_plan(offset, length).await?;
                }
                Err(error) => plan = self.renew_plan(plan, error).await?,
            }
        }
    }

    async fn create_plan(&self, offset: u64, length: u64) -> Result<ReadPlan, VolumeError> {
        self.read_when_serving(|state| Ok(ReadPlan::new(state, state.check_range(offset, length)?)))
            .await
    }

    /// Looks the blocks up again, since trimming or GC may have deleted an object of `failed`.
    /// Returns `error` if they have not moved, and are missing or damaged.
    async fn renew_plan(
        &self,
        failed: ReadPlan,
        error: ObjectError,
    ) -> Result<ReadPlan, VolumeError> {
        if let ObjectError::Store(_) = error {
            delay_rejected_read(&self.volume.0.context.runtime).await;
            return self
                .read_when_serving(|state| Ok(ReadPlan::new(state, failed.blocks.clone())))
                .await;
        }
        // A collector can act on a manifest before the owner has seen its confirmation.
        drop(self.volume.0.manifest_lock.lock().await);
        self.volume.confirm_ownership().await?;
        let plan =
            self.read_when_serving(|state| Ok(ReadPlan::new(state, failed.blocks.clone()))).await?;
        if plan == failed {
            tracing::error!(volume = %self.volume.0.id, blocks = ?plan.blocks, %error, "a read failed");
            return Err(error.into());
        }
        self.volume.0.context.runtime.mark_coverage("read_replanned");
        Ok(plan)
    }

    /// Returns `None` if an evicted batch of `plan` is unavailable.
    async fn read_planned_blocks(&self, plan: &ReadPlan) -> Result<Option<Vec<u8>>, ObjectError> {
        let first_block = plan.blocks.start;
        let get_offset = |block: BlockIndex| (block - first_block) as usize * BLOCK_SIZE;
        let mut output = vec![0; get_offset(plan.blocks.end)];
        let mut stored_blocks = Vec::new();
        let mut evicted_batches = Vec::<(&EvictedBatch, Vec<_>)>::new();
        for (blocks, source) in &plan.overlay_sources {
            let output = &mut output[get_offset(blocks.start)..get_offset(blocks.end)];
            match source {
                Source::Zeros => {}
                Source::Raw(data) => output.copy_from_slice(data),
                Source::Evicted(batch) => {
                    match evicted_batches.iter_mut().find(|(known, _)| *known == batch) {
                        Some((_, ranges)) => ranges.push(blocks.clone()),
                        None => evicted_batches.push((batch, vec![blocks.clone()])),
                    }
                }
                Source::Stored(location, None) => stored_blocks.push((blocks.start, *location)),
                Source::Stored(location, Some(bytes)) => {
                    VerifiedBlock::verify(bytes, blocks.start, *location)
                        .and_then(|block| block.decompress_into(output))
                        .map_err(|cause| ObjectError::Corrupt {
                            key: keys::get_object_key(location.object),
                            cause,
                        })?
                }
            }
        }
        for (batch, ranges) in evicted_batches {
            self.volume.0.context.runtime.mark_coverage("evicted_batch_read");
            let slots = &self.volume.0.context.evicted_read_slots;
            let _slot = Box::pin(slots.reserve(TenantId(self.volume.0.id.0), 1)).await;
            if Box::pin(batch.read_ranges(ranges, first_block, &mut output)).await.is_none() {
                return Ok(None);
            }
        }
        if !stored_blocks.is_empty() {
            self.volume
                .0
                .reader
                .get_object_cache()
                .read_blocks(&stored_blocks, first_block, &mut output)
                .await?;
        }
        if !plan.root_ranges.is_empty() {
            self.volume
                .0
                .reader
                .read(&plan.root, &plan.root_ranges, first_block, &mut output)
                .await?;
        }
        Ok(Some(output))
    }

    async fn find_data_blocks(&self, plan: &ReadPlan) -> Result<RangeSet<BlockIndex>, ObjectError> {
        let runs = plan.overlay_sources.chunk_by(|(left, _), (right, _)| left.end == right.start);
        let mut data_blocks: RangeSet<_> =
            runs.map(|run| run[0].0.start..run[run.len() - 1].0.end).collect();
        if plan.root_ranges.is_empty() {
            return Ok(data_blocks);
        }
        let mapped_blocks = RangeSet::from_iter(
            self.volume.0.reader.get_mapped_ranges(&plan.root, plan.blocks.clone()).await?,
        );
        data_blocks.extend(mapped_blocks.intersection(&plan.root_ranges.iter().cloned().collect()));
        Ok(data_blocks)
    }
}
