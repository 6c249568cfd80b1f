//! Reads: the overlay first, then the block map.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rangemap::RangeSet;
use snapdisk_blockmap::block_range::{clip_to_request, slice_request};
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_blockmap::reader::rejection::{RejectionTimer, delay_rejected_read};
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::manifest::IoTotals;
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, keys};
use snapdisk_log::ownership::Unconfirmed;
use snapdisk_records::ObjectError;
use snapdisk_runtime::{FairPermit, TenantId};

use super::batch::{EVICTED_BATCH_POLL_INTERVAL, EvictedBatch, Source};
use super::state::State;
use super::{Reply, Session, SessionKind, Volume, VolumeError};
use crate::context::EVICTED_READ_SLOT_BYTES;

/// Bounds the time for which a query of data ranges keeps the volume's lock and its thread.
const MAX_OVERLAY_BLOCKS_PER_STEP: u64 = 1024;
/// Likewise for the logged blocks that a warm-up lists, before the volume has a client.
const MAX_WARM_UP_BLOCK_COUNT: u64 = 32 << 10;
/// After a failover, the other acquisitions and the gateways' replays complete within this delay.
/// A warm-up's GETs would slow them. See `journal/cache-sharing-and-warm-up.md`.
const WARM_UP_DELAY: Duration = Duration::from_secs(1);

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

/// Why the blocks of a [`ReadPlan`] have to be looked up again.
#[derive(Debug, thiserror::Error)]
enum FetchError {
    #[error("an evicted batch is unavailable")]
    EvictedBatchUnavailable,
    #[error(transparent)]
    Object(#[from] ObjectError),
}

impl Volume {
    pub(super) async fn reserve_evicted_read(&self, batch: &EvictedBatch) -> FairPermit {
        let slot_count = batch.size_bytes.div_ceil(EVICTED_READ_SLOT_BYTES) as u32;
        self.0.context.evicted_read_slots.reserve(TenantId(self.0.id.0), slot_count).await
    }

    /// Prefetches the recent writes of a volume that was in use on its previous owner, since its
    /// clients continue here. Call it once, after the acquisition.
    pub(crate) fn start_warm_up(&self) {
        let (manifest, object_cache) =
            (self.get_manifest(), self.0.reader.get_object_cache().clone());
        let mut logged_blocks = Vec::new();
        self.0.state.read(|state| {
            let overlay = state.get_overlay();
            let blocks =
                overlay.limit_range(BlockIndex(0)..BlockIndex::MAX, MAX_WARM_UP_BLOCK_COUNT);
            overlay.visit_sources(blocks, |_, source| {
                if let Some(Source::Stored(location, None)) = source {
                    logged_blocks.push(location);
                }
            });
        });
        if manifest.attachment.is_none()
            && manifest.connections.is_empty()
            && logged_blocks.is_empty()
        {
            return;
        }
        let delay = self.0.context.runtime.sleep(WARM_UP_DELAY);
        self.spawn_until_ended(async move {
            delay.await;
            let prefetch_segments = async {
                // A read that needs a damaged page reports the error.
                if let Ok(table) = read_segment_table(&object_cache, &manifest.root).await {
                    object_cache.prefetch_recent_segments(manifest.id, table).await;
                }
            };
            futures::join!(prefetch_segments, object_cache.prefetch_logged_blocks(logged_blocks));
        });
    }
}

impl Session {
    pub async fn read(
        &self,
        offset: u64,
        length: u32,
    ) -> Result<Unconfirmed<'_, Bytes>, VolumeError> {
        let plan = self.create_plan(offset, length.into()).await?;
        self.execute_plan(plan, offset, length).await
    }

    /// Reads for a client, and counts that once, although a release stores the counts before it ends
    /// the reads in flight. A plain connection waits for those, and a gateway resends them.
    pub async fn read_and_count(&self, offset: u64, length: u32) -> Result<Bytes, VolumeError> {
        let counts = IoTotals { read_count: 1, read_bytes: length.into(), ..IoTotals::default() };
        let is_plain = matches!(self.kind, SessionKind::Plain { .. });
        let create_plan = |state: &State| {
            let plan = ReadPlan::new(state, state.check_range(offset, length.into())?);
            if is_plain {
                self.volume.record_io(counts);
            }
            Ok(plan)
        };
        let plan = self.read_when_serving(create_plan).await?;
        let data = self.execute_plan(plan, offset, length).await?.confirm().await?;
        if !is_plain && !self.volume.record_io_before_release(counts) {
            return Err(Box::pin(self.wait_until_ended()).await);
        }
        Ok(data)
    }

    async fn execute_plan(
        &self,
        mut plan: ReadPlan,
        offset: u64,
        length: u32,
    ) -> Result<Unconfirmed<'_, Bytes>, VolumeError> {
        let (object_cache, mut timer) =
            (&self.volume.0.context.object_cache, RejectionTimer::default());
        loop {
            let fetch = |plan| async move {
                Ok(slice_request(self.read_planned_blocks(plan).await?.into(), offset, length))
            };
            match self.start_proof(Reply::Query, &plan).fetch_content(fetch).await {
                Ok(data) => return Ok(data),
                Err(FetchError::Object(ObjectError::Store(error)))
                    if timer.check_expiry(object_cache, &error.key).await =>
                {
                    let error = ObjectError::Store(error);
                    return Err(self
                        .volume
                        .confirm_reply(Reply::ManifestLookup, error)
                        .await?
                        .into());
                }
                Err(error) => plan = self.renew_plan(plan, error).await?,
            }
        }
    }

    /// Returns the ascending byte ranges that may hold data. The rest reads as zeros.
    pub async fn get_data_ranges(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Unconfirmed<'_, Vec<Range<u64>>>, VolumeError> {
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
                    Err(error) => plan = self.renew_plan(plan, error.into()).await?,
                }
            });
            remaining.start = plan.blocks.end;
            self.volume.0.context.runtime.yield_now().await;
        }
        Ok(self.start_proof(Reply::Query, clip_to_request(blocks, offset, length)))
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
    pub async fn prefetch(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Unconfirmed<'_, ()>, VolumeError> {
        let locate = |state: &State| {
            Ok((state.check_range(offset, length)?, state.get_manifest().root.clone()))
        };
        let (blocks, root) = self.read_when_serving(locate).await?;
        self.volume.0.reader.prefetch(&root, blocks).await;
        Ok(self.start_proof(Reply::Heartbeat, ()))
    }

    /// Reads the whole blocks that a partial write modifies, and returns the plan that found them.
    /// The content is no reply, so it needs no proof of ownership.
    pub(super) async fn read_merge_base(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<(ReadPlan, Vec<u8>), VolumeError> {
        let mut plan = self.create_plan(offset, length).await?;
        loop {
            match self.read_planned_blocks(&plan).await {
                Ok(data) => return Ok((plan, data)),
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
        error: FetchError,
    ) -> Result<ReadPlan, VolumeError> {
        let runtime = &self.volume.0.context.runtime;
        let create_plan = |state: &State| Ok(ReadPlan::new(state, failed.blocks.clone()));
        let error = match error {
            FetchError::EvictedBatchUnavailable => {
                runtime.sleep(EVICTED_BATCH_POLL_INTERVAL).await;
                return self.read_when_serving(create_plan).await;
            }
            FetchError::Object(ObjectError::Store(_)) => {
                delay_rejected_read(runtime).await;
                return self.read_when_serving(create_plan).await;
            }
            FetchError::Object(error) => error,
        };
        // A collector can act on a manifest before the owner has seen its confirmation.
        drop(self.volume.0.manifest_lock.lock().await);
        let error = self.volume.confirm_reply(Reply::ManifestLookup, error).await?;
        let plan = self.read_when_serving(create_plan).await?;
        if plan == failed {
            tracing::error!(volume = %self.volume.0.id, blocks = ?plan.blocks, %error, "a read failed");
            return Err(error.into());
        }
        runtime.mark_coverage("read_replanned");
        Ok(plan)
    }

    async fn read_planned_blocks(&self, plan: &ReadPlan) -> Result<Vec<u8>, FetchError> {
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
            let _slots = Box::pin(self.volume.reserve_evicted_read(batch)).await;
            if Box::pin(batch.read_ranges(ranges, first_block, &mut output)).await.is_none() {
                return Err(FetchError::EvictedBatchUnavailable);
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
        Ok(output)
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
