//! The path of a batch from the write buffer to the log.
//!
//! A volume has one open batch. It is closed as late as possible: when a log entry takes it, when
//! it is too large for one, or when a checkpoint starts. A large batch is first uploaded as a
//! segment. Batches enter the log in write order, so what is durable is always a prefix.

use std::collections::BTreeSet;
use std::sync::Arc;

use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::{BatchLayout, BatchRecord};
use snapdisk_format::{
    BLOCK_SIZE, EntryNumber, ObjectId, SegmentId, SegmentPosition, WriteSequence,
};

use super::Volume;
use super::batch::{Batch, BatchEncoder, Source};
use super::state::{Position, State};
use crate::config::CommitMode;

/// The blocks that a bulk upload compresses before it lets other tasks run.
const BLOCKS_PER_YIELD: usize = 64;

pub(super) struct OpenBatch {
    pub batch: Arc<Batch>,
    /// The last write before this batch.
    pub previous_sequence: WriteSequence,
    /// The batch's share of the write buffer.
    pub byte_count: u64,
}

pub(crate) struct ClosedBatch {
    batch: Arc<Batch>,
    previous_sequence: WriteSequence,
    end: Position,
    placement: Placement,
}

enum Placement {
    Inline { byte_count: u64 },
    Uploading,
    Uploaded(BatchLayout),
}

impl ClosedBatch {
    /// Returns an upper bound on the bytes that the batch adds to a log entry, its layout aside.
    pub(crate) fn get_inline_bytes(&self) -> u64 {
        match self.placement {
            Placement::Inline { byte_count } => byte_count,
            Placement::Uploading | Placement::Uploaded(_) => 0,
        }
    }

    fn is_uploading(&self) -> bool {
        matches!(self.placement, Placement::Uploading)
    }
}

impl State {
    fn is_open_batch_due(&self) -> bool {
        self.open_batch.as_ref().is_some_and(|open| self.flush_target > open.previous_sequence)
    }

    /// Reports whether a segment with writes up to `sequence` is still unconfirmed.
    pub(super) fn is_uploading(&self, sequence: WriteSequence) -> bool {
        self.unlogged.iter().any(|batch| batch.is_uploading() && batch.end.sequence <= sequence)
    }
}

impl Volume {
    /// Makes the writes up to `sequence` durable as soon as possible.
    pub(super) fn request_flush(&self, sequence: WriteSequence) {
        self.change_state(|state| {
            state.flush_target = state.flush_target.max(sequence);
            self.advance_pipeline(state);
        });
    }

    /// Starts whatever has become possible. Every change to the batches or the target ends here.
    pub(super) fn advance_pipeline(&self, state: &mut State) {
        let config = &self.0.context.config;
        if config.commit_mode != CommitMode::SharedLog {
            return;
        }
        let open_bytes = state.open_batch.as_ref().map_or(0, |open| open.byte_count);
        if open_bytes >= config.bulk_batch_bytes
            || (state.is_open_batch_due() && open_bytes > config.max_inline_batch_bytes)
        {
            self.close_batch(state);
        }
        let is_ready =
            state.unlogged.front().map_or(state.is_open_batch_due(), |batch| !batch.is_uploading());
        if is_ready && !state.is_in_log_queue {
            state.is_in_log_queue = true;
            self.0.context.log.push_volume(self.clone());
        }
    }

    pub(super) fn close_batch(&self, state: &mut State) {
        let config = &self.0.context.config;
        let Some(OpenBatch { batch, previous_sequence, byte_count }) = state.open_batch.take()
        else {
            return;
        };
        if config.commit_mode != CommitMode::SharedLog {
            return;
        }
        let placement = if byte_count <= config.max_inline_batch_bytes {
            Placement::Inline { byte_count }
        } else {
            let segment = self.allocate_segment(state);
            state.dirty.first_segment_sequence.get_or_insert(segment.position.sequence);
            let upload = self.clone().upload_batch(batch.clone(), segment, byte_count);
            self.spawn_until_ended(self.0.context.runtime.spawn_background(upload));
            Placement::Uploading
        };
        state.unlogged.push_back(ClosedBatch {
            batch,
            previous_sequence,
            end: state.applied,
            placement,
        });
    }

    pub(super) fn allocate_segment(&self, state: &mut State) -> SegmentId {
        let position =
            SegmentPosition { epoch: self.0.epoch, sequence: state.next_segment_sequence };
        state.next_segment_sequence += 1;
        SegmentId { volume: self.0.id, position }
    }

    async fn upload_batch(self, batch: Arc<Batch>, segment: SegmentId, byte_count: u64) {
        let context = &self.0.context;
        let slot = context.encoder_slots.acquire().await;
        let is_compression_enabled = context.object_cache.get_config().is_compression_enabled;
        let mut builder = ObjectBuilder::new(
            ObjectId::Segment(segment),
            byte_count as usize,
            is_compression_enabled,
        );
        let mut encoder = BatchEncoder::new(&mut builder);
        let mut block_count = 0;
        for (blocks, source) in batch.list_payloads() {
            let Source::Raw(data) = source else {
                encoder.append_zeros(blocks);
                continue;
            };
            for (index, block) in blocks.zip(data.chunks(BLOCK_SIZE)) {
                encoder.append_data(index, block);
                block_count += 1;
                if block_count % BLOCKS_PER_YIELD == 0 {
                    context.runtime.yield_now().await;
                }
            }
        }
        let layout = encoder.finish();
        let bytes = builder.finish();
        batch.start_upload(&layout, bytes.clone());
        drop(slot);
        if layout.iterate_blocks().any(|(_, location)| location.is_some()) {
            context
                .retry_write(|| context.object_cache.upload_segment(segment, bytes.clone()))
                .await;
            context.counters.bulk_bytes.add(bytes.len() as u64);
        }
        batch.mark_stored(&layout);
        self.0.state.update(|state| {
            if let Some(closed) =
                state.unlogged.iter_mut().find(|closed| Arc::ptr_eq(&closed.batch, &batch))
            {
                closed.placement = Placement::Uploaded(layout);
            }
            self.advance_pipeline(state);
        });
    }

    /// Removes the batches that log entry `number` will hold.
    pub(crate) fn take_loggable_batches(&self, number: EntryNumber) -> Vec<ClosedBatch> {
        self.change_state(|state| self.take_batches(state, number))
    }

    fn take_batches(&self, state: &mut State, number: EntryNumber) -> Vec<ClosedBatch> {
        state.is_in_log_queue = false;
        if state.is_open_batch_due() && !state.is_uploading(state.applied.sequence) {
            self.close_batch(state);
        }
        let mut batches: Vec<ClosedBatch> = Vec::new();
        let mut byte_count = 0;
        while byte_count <= self.0.context.config.max_inline_batch_bytes
            && let Some(batch) = state.unlogged.pop_front_if(|batch| !batch.is_uploading())
        {
            byte_count += batch.get_inline_bytes();
            batches.push(batch);
        }
        if let Some(last) =
            batches.last().filter(|last| last.end.sequence > state.manifest.covered_sequence)
        {
            state.needed_entries.push_back((number, last.end.sequence));
            state.dirty.logged_bytes += byte_count;
        }
        self.advance_pipeline(state);
        batches
    }

    /// Describes a batch for the log, and appends the blocks of an inline batch to `builder`.
    pub(crate) fn create_record(
        &self,
        closed: &ClosedBatch,
        builder: &mut ObjectBuilder,
    ) -> BatchRecord {
        let layout = if let Placement::Uploaded(layout) = &closed.placement {
            layout.clone()
        } else {
            let mut encoder = BatchEncoder::new(builder);
            for (blocks, source) in closed.batch.list_payloads() {
                match source {
                    Source::Raw(data) => encoder.append_data(blocks.start, &data),
                    _ => encoder.append_zeros(blocks),
                }
            }
            encoder.finish()
        };
        BatchRecord {
            volume: self.0.id,
            epoch: self.0.epoch,
            previous_sequence: closed.previous_sequence,
            last_sequence: closed.end.sequence,
            gateway_position: closed.end.gateway,
            layout,
        }
    }

    /// Acknowledges the flushes of a batch whose log entry is committed.
    pub(crate) fn commit_batch(&self, closed: &ClosedBatch, layout: &BatchLayout) {
        if matches!(closed.placement, Placement::Inline { .. }) {
            closed.batch.mark_stored(layout);
        }
        self.0.state.lock().advance_durable(closed.end);
        self.0.durability_changed.notify_waiters();
    }

    /// Calls `check` now, whenever more writes are durable, and when the epoch ends, until it
    /// returns a value.
    pub(super) async fn wait_for_durability<R>(
        &self,
        mut check: impl FnMut(&mut State) -> Option<R>,
    ) -> R {
        loop {
            let changed = self.0.durability_changed.notified();
            if let Some(result) = check(&mut self.0.state.lock()) {
                return result;
            }
            changed.await;
        }
    }

    /// Returns the first log entry that a takeover of this volume would replay, and adds the
    /// earlier ones that the volume references to `retained_entries`.
    pub(crate) fn find_needed_entries(
        &self,
        retained_entries: &mut BTreeSet<EntryNumber>,
    ) -> Option<EntryNumber> {
        let state = self.0.state.lock();
        retained_entries.extend(&state.retained_entries);
        state.needed_entries.front().map(|&(number, _)| number)
    }
}
