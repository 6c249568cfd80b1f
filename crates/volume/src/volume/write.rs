//! Writes: admission to the write buffer, and their place in the volume's order.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, WriteSequence};

use super::batch::{Batch, Payload, intersect_ranges};
use super::pipeline::OpenBatch;
use super::read::ReadPlan;
use super::state::State;
use super::{Session, SessionKind, VolumeError};
use crate::buffer::BufferPermit;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// What the write buffer charges for the index entries of a write.
const WRITE_OVERHEAD_BYTES: u64 = 128;
/// A volume's writes wait while it has this many times its limit of dirty blocks.
pub(super) const DIRTY_STALL_FACTOR: u64 = 3;
/// A bulk writer's socket is always readable, so its task would otherwise keep a thread from the
/// other connections and from the log for milliseconds.
const WRITTEN_BYTES_PER_YIELD: u64 = 1 << 20;

pub struct Write {
    pub offset: u64,
    pub data: WriteData,
    /// Required of a gateway. A write that was already applied succeeds without an effect.
    pub gateway_write_number: Option<u64>,
}

pub enum WriteData {
    Bytes(Bytes, BufferPermit),
    /// A number of zero bytes. Whole blocks are unmapped, so this also serves for TRIM.
    Zeros(u64),
}

/// A block that a write covers in part, merged with its previous content.
struct MergedBlock {
    index: BlockIndex,
    bytes: Bytes,
    /// The merge is valid while the block still has this plan.
    base: ReadPlan,
}

impl Session {
    /// Waits until a payload of `length` bytes fits into the write buffer.
    pub async fn reserve_buffer(&self, length: u32) -> Result<BufferPermit, VolumeError> {
        let volume = &self.volume;
        let check = |state: &mut State| {
            let dirty_block_count = state.dirty.block_count + state.frozen_block_count;
            let has_room = dirty_block_count < DIRTY_STALL_FACTOR * state.dirty_block_limit;
            // A session that waits for a replay must not hold bytes that the replay needs.
            let is_admitted = has_room && !self.must_wait_for_replay(state);
            state
                .check_not_ended()
                .map(|()| is_admitted.then_some((state.applied.sequence, state.written_bytes)))
                .transpose()
        };
        let (applied_sequence, written_bytes) = volume.0.state.wait_for(check).await?;
        if written_bytes % WRITTEN_BYTES_PER_YIELD + u64::from(length) >= WRITTEN_BYTES_PER_YIELD {
            volume.0.context.runtime.yield_now().await;
        }
        let byte_count = u64::from(length).next_multiple_of(BLOCK_BYTES) + WRITE_OVERHEAD_BYTES;
        let receiver = match volume.0.context.buffer.reserve(volume.0.id, byte_count) {
            Ok(permit) => return Ok(permit),
            Err(receiver) => receiver,
        };
        volume.0.context.runtime.mark_coverage("write_buffer_full");
        volume.request_flush(applied_sequence);
        tokio::select! {
            biased;
            error = volume.wait_until_ended() => Err(error),
            permit = receiver => permit.map_err(|_| VolumeError::Fenced),
        }
    }

    /// Gives a write its place in the volume's order and makes it readable.
    ///
    /// `precondition` runs under the volume's lock just before that, and can veto the write. A
    /// write that fails or is cancelled has no effect.
    pub async fn apply_write(
        &self,
        write: Write,
        precondition: &(dyn Fn() -> bool + Sync),
    ) -> Result<WriteSequence, VolumeError> {
        let Write { offset, data, gateway_write_number } = write;
        let (bytes, length, permit) = match data {
            WriteData::Bytes(bytes, permit) => (Some(bytes.clone()), bytes.len() as u64, permit),
            WriteData::Zeros(length) => {
                let is_aligned = (offset | length).is_multiple_of(BLOCK_BYTES);
                (
                    None,
                    length,
                    self.reserve_buffer(if is_aligned { 0 } else { 2 * BLOCK_SIZE as u32 }).await?,
                )
            }
        };
        let range = offset..offset.saturating_add(length);
        let mut permit = Some(permit);
        // Partial blocks are merged without the lock, and again if they have changed meanwhile.
        let mut merged_blocks: Vec<MergedBlock> = Vec::new();
        let partial_blocks = list_partial_blocks(&range);
        loop {
            let try_apply = |state: &mut State| {
                state.check_range(offset, length)?;
                if self.is_duplicate_write(state, gateway_write_number)? {
                    return Ok(Some((state.applied.sequence, false)));
                }
                let is_current = |block: &MergedBlock| {
                    state.plan_read(block.index..block.index + 1) == block.base
                };
                if merged_blocks.len() < partial_blocks.len()
                    || !merged_blocks.iter().all(is_current)
                {
                    return Ok(None);
                }
                let permit =
                    permit.take().filter(|_| precondition()).ok_or(VolumeError::Abandoned)?;
                let was_due = self.volume.get_background_work(state);
                self.insert_write(state, &range, bytes.as_ref(), &merged_blocks, permit);
                Ok(Some((
                    state.applied.sequence,
                    self.volume.get_background_work(state) != was_due,
                )))
            };
            if let Some((sequence, has_new_work)) = self.run_when_serving(try_apply).await? {
                if has_new_work {
                    self.volume.0.state.update(|_| ());
                }
                return Ok(sequence);
            }
            let merges = partial_blocks
                .iter()
                .map(|&index| self.merge_block(index, &range, bytes.as_deref()));
            merged_blocks = futures::future::try_join_all(merges).await?;
        }
    }

    /// Fails if this session may not write, or if a gateway has skipped a number.
    fn is_duplicate_write(
        &self,
        state: &State,
        received: Option<u64>,
    ) -> Result<bool, VolumeError> {
        match (self.kind, &state.manifest.attachment) {
            (SessionKind::Plain { .. }, None) => Ok(false),
            (SessionKind::Plain { .. }, Some(attachment)) => {
                Err(VolumeError::Attached { holder: attachment.holder.clone() })
            }
            (SessionKind::Gateway { .. }, _) => {
                let expected =
                    state.applied.gateway.map_or(0, |position| position.write_number) + 1;
                match received {
                    Some(number) if number <= expected => Ok(number < expected),
                    _ => Err(VolumeError::WriteNumberGap { expected, received }),
                }
            }
        }
    }

    async fn merge_block(
        &self,
        index: BlockIndex,
        range: &Range<u64>,
        bytes: Option<&[u8]>,
    ) -> Result<MergedBlock, VolumeError> {
        let block_start = index * BLOCK_BYTES;
        let overlap = intersect_ranges(range, &(block_start..block_start + BLOCK_BYTES));
        let (base, mut block) =
            self.read_with_plan(overlap.start, overlap.end - overlap.start).await?;
        let target = &mut block
            [(overlap.start - block_start) as usize..(overlap.end - block_start) as usize];
        match bytes {
            Some(bytes) => target
                .copy_from_slice(&bytes[(overlap.start - range.start) as usize..][..target.len()]),
            None => target.fill(0),
        }
        Ok(MergedBlock { index, bytes: block.into(), base })
    }

    fn insert_write(
        &self,
        state: &mut State,
        range: &Range<u64>,
        bytes: Option<&Bytes>,
        merged_blocks: &[MergedBlock],
        permit: BufferPermit,
    ) {
        let byte_count = permit.get_byte_count();
        let open = match &mut state.open_batch {
            Some(open) => {
                open.batch.add_permit(permit);
                open
            }
            none => none.insert(OpenBatch {
                batch: Arc::new(Batch::new(permit)),
                previous_sequence: state.applied.sequence,
                byte_count: 0,
            }),
        };
        open.byte_count += byte_count;
        let mut insert = |blocks: Range<BlockIndex>, payload: Payload| {
            state.overlay.insert(blocks.clone(), &open.batch);
            open.batch.insert_payload(blocks, payload);
        };
        let whole_blocks = range.start.div_ceil(BLOCK_BYTES)..range.end / BLOCK_BYTES;
        if !whole_blocks.is_empty() {
            let first_block = whole_blocks.start;
            let start = (first_block * BLOCK_BYTES - range.start) as usize;
            insert(
                whole_blocks,
                bytes.map_or(Payload::Zeros, |bytes| Payload::Data {
                    first_block,
                    bytes: bytes.slice(start..),
                }),
            );
        }
        for MergedBlock { index, bytes, .. } in merged_blocks {
            insert(*index..index + 1, Payload::Data { first_block: *index, bytes: bytes.clone() });
        }
        state.dirty.block_count += (byte_count / BLOCK_BYTES).max(1);
        state.written_bytes += bytes.map_or(0, |bytes| bytes.len() as u64);
        if !state.has_unflushed_writes() {
            self.volume.0.has_unflushed_write.notify_one();
        }
        state.applied.sequence.0 += 1;
        if let Some(position) = &mut state.applied.gateway {
            position.write_number += 1;
        }
        self.count_as_writer(state);
        self.volume.advance_pipeline(state);
    }
}

/// Returns the blocks, at most two, that `range` covers in part.
fn list_partial_blocks(range: &Range<u64>) -> Vec<BlockIndex> {
    let unaligned_ends = [range.start, range.end]
        .into_iter()
        .filter(|offset| !range.is_empty() && !offset.is_multiple_of(BLOCK_BYTES));
    let mut blocks: Vec<_> = unaligned_ends.map(|offset| offset / BLOCK_BYTES).collect();
    blocks.dedup();
    blocks
}
