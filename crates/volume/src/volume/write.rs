//! Writes: admission to the write buffer, and their position in the volume's order.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_format::manifest::GatewayPosition;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, WriteSequence};
use snapdisk_runtime::Instant;
use snapdisk_write_order::{WriteEvidence, WriteHistory, WriteOrder};

use super::batch::{Payload, intersect_ranges};
use super::read::ReadPlan;
use super::state::State;
use super::{Session, SessionKind, VolumeError};
use crate::buffer::BufferPermit;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// The bytes that the write buffer reserves for the index entries of a write.
const WRITE_OVERHEAD_BYTES: u64 = 128;
/// A bulk writer's socket is always readable, so its task would otherwise keep a thread from the
/// other connections and from the log for milliseconds.
const WRITTEN_BYTES_PER_YIELD: u64 = 1 << 20;
/// Below the time for which a written block stays in the write buffer.
const MERGE_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Write {
    pub offset: u64,
    pub data: WriteData,
    /// Required of a gateway. Its number must follow that of the last applied write.
    pub gateway_position: Option<GatewayPosition>,
}

impl Write {
    /// Returns the blocks whose previous content the write needs.
    pub fn list_partial_blocks(&self) -> Vec<BlockIndex> {
        let length = match &self.data {
            WriteData::Bytes(bytes, _) => bytes.len() as u64,
            WriteData::Zeros(length) | WriteData::ReservedZeros(length, _) => *length,
        };
        list_partial_blocks(&(self.offset..self.offset.saturating_add(length)))
    }
}

pub enum WriteData {
    Bytes(Bytes, BufferPermit),
    /// A number of zero bytes. Whole blocks are unmapped, so this also serves for TRIM.
    Zeros(u64),
    /// Like `Zeros`, with a permit from [`Session::reserve_zeros`].
    ReservedZeros(u64, BufferPermit),
}

/// A write that has its share of the write buffer. Dropping it before it is applied has no effect.
pub struct PreparedWrite {
    offset: u64,
    length: u64,
    /// `None` for zeros.
    bytes: Option<Bytes>,
    gateway_position: Option<GatewayPosition>,
    /// `None` once the write has been applied.
    permit: Option<BufferPermit>,
    partial_blocks: Vec<BlockIndex>,
    /// Partial blocks are merged without the volume's lock, and again if they have changed meanwhile.
    merged_blocks: Vec<MergedBlock>,
}

impl PreparedWrite {
    pub fn get_payload_length(&self) -> u64 {
        if self.bytes.is_some() { self.length } else { 0 }
    }

    fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length)
    }

    fn is_merged(&self, state: &State) -> bool {
        self.merged_blocks.len() == self.partial_blocks.len()
            && self.merged_blocks.iter().all(|block| block.is_current(state))
    }
}

/// The arguments of [`WriteOrder::try_record_write`], which the volume calls under its lock.
pub struct OrderCheck<'a> {
    pub history: &'a Mutex<WriteHistory>,
    pub evidence: WriteEvidence<Instant>,
}

/// A block that a write covers in part, merged with its previous content.
struct MergedBlock {
    index: BlockIndex,
    bytes: Bytes,
    /// The merge is valid while the block still has this plan.
    base: ReadPlan,
}

impl MergedBlock {
    fn is_current(&self, state: &State) -> bool {
        ReadPlan::new(state, self.index..self.index + 1) == self.base
    }
}

impl Session {
    /// Waits until a payload of `length` bytes fits into the write buffer.
    pub async fn reserve_buffer(&self, length: u32) -> Result<BufferPermit, VolumeError> {
        let volume = &self.volume;
        let check = |state: &State| {
            // A session that waits for a replay must not hold bytes that the replay needs.
            let is_admitted = !state.is_write_stalled() && !self.must_wait_for_replay(state);
            let progress = (state.get_applied_position().sequence, state.get_written_bytes());
            state.check_not_ended().map(|()| is_admitted.then_some(progress)).transpose()
        };
        let (applied_sequence, written_bytes) = volume.0.state.read_when(check).await?;
        if written_bytes % WRITTEN_BYTES_PER_YIELD + u64::from(length) >= WRITTEN_BYTES_PER_YIELD {
            volume.0.context.runtime.yield_now().await;
        }
        let byte_count = u64::from(length).next_multiple_of(BLOCK_BYTES) + WRITE_OVERHEAD_BYTES;
        let receiver =
            match volume.0.context.buffer.reserve(volume.0.class, volume.0.id, byte_count) {
                Ok(permit) => return Ok(permit),
                Err(receiver) => receiver,
            };
        volume.0.context.runtime.mark_coverage("write_buffer_full");
        let flush_and_wait_until_ended = async {
            // The uploads in flight free their bytes. A flush before that would split the open
            // batch, until all segments of a bulk writer had the minimum size.
            volume.0.state.wait_for_uploads(applied_sequence).await;
            volume.0.state.update(|state| state.start_write_back(applied_sequence));
            volume.wait_until_ended().await
        };
        tokio::select! {
            biased;
            error = flush_and_wait_until_ended => Err(error),
            permit = receiver => permit.map_err(|_| VolumeError::Fenced),
        }
    }

    /// Waits until a payload of `length` bytes at `offset` fits into the write buffer. A partial
    /// block is a copy, and the whole payload is kept if it covers any block completely.
    pub async fn reserve_write(
        &self,
        offset: u64,
        length: u32,
    ) -> Result<BufferPermit, VolumeError> {
        let range = offset..offset.saturating_add(length.into());
        let has_whole_block = range.start.div_ceil(BLOCK_BYTES) < range.end / BLOCK_BYTES;
        let merged_bytes = (list_partial_blocks(&range).len() * BLOCK_SIZE) as u32;
        self.reserve_buffer(merged_bytes.saturating_add(if has_whole_block { length } else { 0 }))
            .await
    }

    /// Waits until a write of `length` zero bytes at `offset` fits into the write buffer.
    pub async fn reserve_zeros(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<BufferPermit, VolumeError> {
        let is_aligned = (offset | length).is_multiple_of(BLOCK_BYTES);
        self.reserve_buffer(if is_aligned { 0 } else { 2 * BLOCK_SIZE as u32 }).await
    }

    /// Assigns the next write sequence to `write` and makes it readable, without an [`OrderCheck`]. A
    /// write that fails or is cancelled has no effect.
    pub async fn apply_write(&self, write: Write) -> Result<WriteSequence, VolumeError> {
        let mut write = self.prepare_write(write).await?;
        loop {
            if let Some(sequence) = self.try_apply_write(&mut write, None)? {
                return Ok(sequence);
            }
            self.wait_until_applicable(&mut write).await?;
        }
    }

    /// Waits until `write` has its share of the write buffer.
    pub async fn prepare_write(&self, write: Write) -> Result<PreparedWrite, VolumeError> {
        let Write { offset, data, gateway_position } = write;
        let (bytes, length, permit) = match data {
            WriteData::Bytes(bytes, permit) => (Some(bytes.clone()), bytes.len() as u64, permit),
            WriteData::Zeros(length) => (None, length, self.reserve_zeros(offset, length).await?),
            WriteData::ReservedZeros(length, permit) => {
                // The size of `permit` does not bound the number of blocks that become dirty.
                let check = |state: &State| {
                    state
                        .check_not_ended()
                        .map(|()| (!state.is_write_stalled()).then_some(()))
                        .transpose()
                };
                self.volume.0.state.read_when(check).await?;
                (None, length, permit)
            }
        };
        Ok(PreparedWrite {
            offset,
            length,
            bytes,
            gateway_position,
            permit: Some(permit),
            partial_blocks: list_partial_blocks(&(offset..offset.saturating_add(length))),
            merged_blocks: Vec::new(),
        })
    }

    /// Applies `write` without waiting, so that the evidence of `order_check` is still current. After
    /// `None`, call [`Self::wait_until_applicable`] and retry. After an error, `write` is unchanged.
    pub fn try_apply_write(
        &self,
        write: &mut PreparedWrite,
        order_check: Option<OrderCheck<'_>>,
    ) -> Result<Option<WriteSequence>, VolumeError> {
        self.volume.0.state.update(|state| {
            if self.check_access(state).transpose()?.is_none() {
                return Ok(None);
            }
            if !self.is_applicable(state, write)? {
                return Ok(None);
            }
            if let Some(OrderCheck { history, evidence }) = order_check {
                history.lock().try_record_write(&evidence)?;
            }
            let permit = write.permit.take().expect("the caller applies a write only once");
            let range = write.get_range();
            let payloads = iterate_payloads(&range, write.bytes.as_ref(), &write.merged_blocks);
            state.append_write(payloads, write.get_payload_length(), permit);
            state.set_gateway_position(write.gateway_position);
            if write.gateway_position.is_some() {
                state.record_gateway_write(self.volume.0.context.runtime.now());
            }
            self.count_as_writer(state);
            state.connections.record_write(self.connection_id);
            Ok(Some(state.get_applied_position().sequence))
        })
    }

    /// Returns false if `write` needs a merge first, and an error if it is invalid.
    fn is_applicable(&self, state: &State, write: &PreparedWrite) -> Result<bool, VolumeError> {
        state.check_range(write.offset, write.length)?;
        self.check_writer(state, write.gateway_position)?;
        Ok(write.is_merged(state))
    }

    /// Waits until the volume serves this session, and merges the partial blocks of `write`.
    pub async fn wait_until_applicable(
        &self,
        write: &mut PreparedWrite,
    ) -> Result<(), VolumeError> {
        if self.read_when_serving(|state| self.is_applicable(state, write)).await? {
            return Ok(());
        }
        let range = &write.get_range();
        let PreparedWrite { bytes, partial_blocks, merged_blocks, .. } = write;
        let (is_contended, bytes) = (!merged_blocks.is_empty(), bytes.as_deref());
        // Otherwise an uncached read of one block could outlast each rewrite of the other.
        if is_contended {
            self.volume.0.state.read(|state| merged_blocks.retain(|it| it.is_current(state)));
        }
        let unmerged_blocks = (partial_blocks.iter())
            .filter(|&&index| merged_blocks.iter().all(|block| block.index != index));
        let merges = unmerged_blocks.map(|&index| async move {
            loop {
                tokio::select! {
                    biased;
                    result = self.merge_block(index, range, bytes) => return result,
                    // An uncached read can outlast each rewrite. Right after one, the block is in memory.
                    () = self.wait_for_block_change(index), if is_contended => {}
                }
            }
        });
        let new_blocks = tokio::select! {
            biased;
            result = futures::future::try_join_all(merges) => result?,
            // The connection reads nothing meanwhile, so only this tells it of a fence.
            error = self.wait_until_ended() => return Err(error),
        };
        merged_blocks.extend(new_blocks);
        merged_blocks.sort_unstable_by_key(|block| block.index);
        Ok(())
    }

    async fn wait_for_block_change(&self, index: BlockIndex) {
        let get_plan = || self.volume.0.state.read(|state| ReadPlan::new(state, index..index + 1));
        let initial_plan = get_plan();
        while get_plan() == initial_plan {
            self.volume.0.context.runtime.sleep(MERGE_POLL_INTERVAL).await;
        }
    }

    /// Fails if this session may not write, or if a gateway has skipped or repeated a number.
    fn check_writer(
        &self,
        state: &State,
        position: Option<GatewayPosition>,
    ) -> Result<(), VolumeError> {
        match (self.kind, &state.get_manifest().attachment) {
            (SessionKind::Plain { .. }, None) => {
                if let Some(id) = self.connection_id
                    && state.get_manifest().settings.is_single_writer
                {
                    state.connections.check_single_writer(id)?;
                }
                Ok(())
            }
            (SessionKind::Incoming { .. }, None) => Err(VolumeError::AttachmentEnded),
            (SessionKind::Plain { .. } | SessionKind::Incoming { .. }, Some(attachment)) => {
                Err(VolumeError::Attached { holder: attachment.holder.clone() })
            }
            (SessionKind::Gateway { .. }, _) => {
                // Only a gateway of format version 3 sends no hash. It cannot attach a single-writer
                // volume, but can resume the attachment of a newer program.
                if state.get_manifest().settings.is_single_writer
                    && position.is_some_and(|position| position.write_hash.is_none())
                {
                    return Err(VolumeError::SingleWriterUnsupported);
                }
                let applied = state.get_applied_position().gateway;
                let expected = applied.map_or(0, |position| position.write_number) + 1;
                match position.map(|position| position.write_number) {
                    Some(number) if number == expected => Ok(()),
                    received => Err(VolumeError::WriteNumberGap { expected, received }),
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
        let block_start = index.get_offset();
        let overlap = intersect_ranges(range, &(block_start..block_start + BLOCK_BYTES));
        let (base, mut block) =
            self.read_merge_base(overlap.start, overlap.end - overlap.start).await?;
        let target = &mut block
            [(overlap.start - block_start) as usize..(overlap.end - block_start) as usize];
        match bytes {
            Some(bytes) => target
                .copy_from_slice(&bytes[(overlap.start - range.start) as usize..][..target.len()]),
            None => target.fill(0),
        }
        Ok(MergedBlock { index, bytes: block.into(), base })
    }
}

/// Returns the blocks of a write of `bytes`, or for `None` of zeros, to the byte range `range`.
fn iterate_payloads(
    range: &Range<u64>,
    bytes: Option<&Bytes>,
    merged_blocks: &[MergedBlock],
) -> impl Iterator<Item = (Range<BlockIndex>, Payload)> {
    let first_block = BlockIndex::from_offset_rounded_up(range.start);
    let whole_blocks = first_block..BlockIndex::from_offset(range.end);
    let whole_payload = (!whole_blocks.is_empty()).then(|| {
        let start = (first_block.get_offset() - range.start) as usize;
        let payload = bytes.map(|bytes| Payload::Data { first_block, bytes: bytes.slice(start..) });
        (whole_blocks, payload.unwrap_or(Payload::Zeros))
    });
    let merged_payloads = merged_blocks.iter().map(|MergedBlock { index, bytes, .. }| {
        (*index..*index + 1, Payload::Data { first_block: *index, bytes: bytes.clone() })
    });
    whole_payload.into_iter().chain(merged_payloads)
}

/// Returns the blocks, at most two, that `range` covers in part.
fn list_partial_blocks(range: &Range<u64>) -> Vec<BlockIndex> {
    let unaligned_ends = [range.start, range.end]
        .into_iter()
        .filter(|offset| !range.is_empty() && !offset.is_multiple_of(BLOCK_BYTES));
    let mut blocks: Vec<_> = unaligned_ends.map(BlockIndex::from_offset).collect();
    blocks.dedup();
    blocks
}
