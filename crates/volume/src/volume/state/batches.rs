//! The transitions of a batch, from its first write until it is stored.
//!
//! A volume has one open batch. It is closed as late as possible: when a log entry takes it, when
//! it is too large for one, or when a checkpoint starts. A large batch is first uploaded as a
//! segment. Batches enter the log in write order, so the durable writes are always a prefix.

use std::ops::Range;
use std::sync::Arc;

use snapdisk_format::manifest::GatewayPosition;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, EntryNumber, SegmentId, WriteSequence};
use snapdisk_log::{BatchContent, LogBatch, WritePosition};

use super::State;
use crate::buffer::BufferPermit;
use crate::config::CommitMode;
use crate::volume::batch::{Batch, Payload};

/// A burst of writes starts with bulk batches that are smaller by this factor, until it has as many
/// bytes as this many full ones. Its flush then waits for less, and for parallel uploads.
const BURST_BATCH_DIVISOR: u64 = 4;
/// In a store outage, this many blocks of one write count as one dirty block. Each adds only an
/// offset to the index, and the replicas' space bounds the next checkpoint's list of them.
const OUTAGE_BLOCKS_PER_DIRTY_BLOCK: u64 = 32;

pub(super) struct OpenBatch {
    batch: Arc<Batch>,
    /// The last write before this batch.
    pub previous_sequence: WriteSequence,
    /// The batch's share of the write buffer.
    byte_count: u64,
}

pub(super) struct ClosedBatch {
    previous_sequence: WriteSequence,
    pub end: WritePosition,
    /// The segment of a bulk batch.
    segment: Option<SegmentId>,
    /// `None` until `segment` is stored.
    content: Option<BatchContent>,
    admission: Admission,
}

/// The status of a batch in the stream window. Only a streamed batch needs an admission.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Admission {
    Needed,
    Requested,
    Granted,
}

/// A part of a large commit, which the replica set receives before the flush.
pub(in crate::volume) struct StreamedBatch {
    pub last_sequence: WriteSequence,
    pub byte_count: u64,
}

/// A closed batch that is too large for a log entry.
pub(in crate::volume) struct BulkUpload {
    pub batch: Arc<Batch>,
    pub segment: SegmentId,
    pub byte_count: u64,
    /// A flush will probably wait for the batch.
    pub is_urgent: bool,
}

/// The I/O that an update has made possible.
#[derive(Default)]
pub(super) struct PipelineWork {
    pub uploads: Vec<BulkUpload>,
    pub streamed_batch: Option<StreamedBatch>,
    pub needs_log_entry: bool,
}

impl ClosedBatch {
    fn is_uploading(&self) -> bool {
        self.content.is_none()
    }

    fn is_loggable(&self) -> bool {
        !self.is_uploading() && self.admission == Admission::Granted
    }
}

impl State {
    /// Makes `payloads` readable as the next write, whose request carried `written_bytes` of data.
    pub fn append_write(
        &mut self,
        payloads: impl IntoIterator<Item = (Range<BlockIndex>, Payload)>,
        written_bytes: u64,
        permit: BufferPermit,
    ) {
        let byte_count = permit.get_byte_count();
        // Together they could exceed the size of a replica's record.
        if byte_count > self.config.bulk_batch_bytes {
            self.close_batch();
        }
        if self.open_batch.is_none() && self.unlogged.is_empty() {
            self.burst_bytes = 0;
        }
        self.burst_bytes += byte_count;
        self.count_commit_bytes(byte_count);
        let open = match &mut self.open_batch {
            Some(open) => {
                open.batch.add_permit(permit);
                open
            }
            none => none.insert(OpenBatch {
                batch: Arc::new(Batch::new(permit)),
                previous_sequence: self.applied.sequence,
                byte_count: 0,
            }),
        };
        open.byte_count += byte_count;
        for (blocks, payload) in payloads {
            self.overlay.insert(blocks.clone(), &open.batch);
            open.batch.insert_payload(blocks, payload);
        }
        let divisor = if self.is_affected_by_outage { OUTAGE_BLOCKS_PER_DIRTY_BLOCK } else { 1 };
        self.dirty.block_count += (byte_count / BLOCK_SIZE as u64 / divisor).max(1);
        self.written_bytes += written_bytes;
        self.applied.sequence.0 += 1;
        open.batch.set_last_sequence(self.applied.sequence);
    }

    /// Records the gateway's number and hash of the write that this update has appended.
    pub fn set_gateway_position(&mut self, position: Option<GatewayPosition>) {
        self.applied.gateway = position;
    }

    /// Makes the writes up to `sequence` durable as soon as possible, for a client that waits.
    pub fn request_flush(&mut self, sequence: WriteSequence) {
        self.large_commits.record_client_flush(sequence);
        self.start_write_back(sequence);
    }

    /// Makes the writes up to `sequence` durable at the lowest cost.
    pub fn start_write_back(&mut self, sequence: WriteSequence) {
        self.flush_target = self.flush_target.max(sequence);
    }

    /// Returns the last applied write, unless a flush or a write-back has been requested for it.
    pub fn get_last_unflushed_write(&self) -> Option<WriteSequence> {
        Some(self.applied.sequence).filter(|&sequence| sequence > self.flush_target)
    }

    /// Starts the write-back of all applied writes, unless a flush covers the write `sequence`.
    pub fn expire_write(&mut self, sequence: WriteSequence) {
        if self.flush_target < sequence {
            self.start_write_back(self.applied.sequence);
        }
    }

    /// Like [`State::request_flush`] for all applied writes. Returns the last one.
    pub fn flush_applied_writes(&mut self) -> WriteSequence {
        self.request_flush(self.applied.sequence);
        self.flush_target
    }

    /// `content` is inline if the upload was cancelled.
    pub fn finish_upload(&mut self, segment: SegmentId, content: BatchContent) {
        if let Some(batch) = self.unlogged.iter_mut().find(|batch| batch.segment == Some(segment)) {
            batch.content = Some(content);
        }
    }

    pub fn admit_streamed_batch(&mut self, last_sequence: WriteSequence) {
        if let Some(batch) = self.unlogged.iter_mut().find(|it| it.end.sequence == last_sequence) {
            batch.admission = Admission::Granted;
        }
    }

    pub fn has_open_batch(&self) -> bool {
        self.open_batch.is_some()
    }

    /// Reports whether exactly one write is not durable, as for a journal's commit record.
    pub fn has_one_volatile_write(&self) -> bool {
        self.applied.sequence.0 == self.durable.sequence.0 + 1
    }

    /// Reports whether a flush covers all writes, and waits for no segment.
    pub fn is_flush_ready_for_log(&self) -> bool {
        self.flush_target == self.applied.sequence && self.get_first_upload_end().is_none()
    }

    /// Removes the batches that log entry `number` will hold.
    pub fn take_batches(&mut self, number: EntryNumber) -> Vec<LogBatch> {
        self.is_in_log_queue = false;
        if self.is_open_batch_due() && self.get_first_upload_end().is_none() {
            self.close_batch();
        }
        let mut batches = Vec::new();
        let mut byte_count = 0;
        while byte_count <= self.config.max_inline_batch_bytes
            && let Some(batch) = self.pop_loggable_batch()
        {
            byte_count += batch.get_inline_bytes();
            batches.push(batch);
        }
        if let Some(last) =
            batches.last().filter(|last| last.end.sequence > self.manifest.covered_sequence)
        {
            self.needed_entries.push_back((number, last.end.sequence));
            self.dirty.logged_bytes += byte_count;
        }
        batches
    }

    pub fn advance_durable(&mut self, position: WritePosition) {
        if position.sequence > self.durable.sequence {
            self.durable = position;
        }
    }

    pub fn advance_stored(&mut self, position: WritePosition) {
        self.advance_durable(position);
        self.stored_sequence = self.stored_sequence.max(position.sequence);
        self.large_commits.release_permits(self.stored_sequence);
    }

    /// Returns the last write of the oldest batch whose segment is not stored yet.
    /// Returns the last write of the batch of `segment`, if it waits for no other upload.
    pub fn find_end_of_first_upload(&self, segment: SegmentId) -> Option<WriteSequence> {
        let batch = self.unlogged.iter().find(|batch| batch.is_uploading())?;
        (batch.segment == Some(segment)).then_some(batch.end.sequence)
    }

    pub(super) fn get_first_upload_end(&self) -> Option<WriteSequence> {
        self.unlogged.iter().find(|batch| batch.is_uploading()).map(|batch| batch.end.sequence)
    }

    /// Closes the open batch if its size requires that, and returns the work that must now start.
    pub(super) fn advance_pipeline(&mut self) -> PipelineWork {
        if self.commit_mode != CommitMode::SharedLog {
            return PipelineWork::default();
        }
        self.close_large_batch();
        let is_ready =
            self.unlogged.front().map_or(self.is_open_batch_due(), ClosedBatch::is_loggable);
        let needs_log_entry = is_ready && !self.is_in_log_queue;
        self.is_in_log_queue |= is_ready;
        let uploads = std::mem::take(&mut self.unstarted_uploads);
        PipelineWork { uploads, streamed_batch: self.take_admission_request(), needs_log_entry }
    }

    /// A volume has one request at a time, so that the stream window serves the volumes in turn.
    fn take_admission_request(&mut self) -> Option<StreamedBatch> {
        let batch = self.unlogged.iter_mut().find(|batch| batch.admission != Admission::Granted)?;
        let (Admission::Needed, Some(BatchContent::Inline { byte_count, .. })) =
            (batch.admission, &batch.content)
        else {
            return None;
        };
        batch.admission = Admission::Requested;
        Some(StreamedBatch { last_sequence: batch.end.sequence, byte_count: *byte_count })
    }

    fn close_large_batch(&mut self) {
        let Some(&OpenBatch { previous_sequence, byte_count, .. }) = self.open_batch.as_ref()
        else {
            return;
        };
        if self.try_reserve_streamed_batch(byte_count) {
            self.close_batch_as(true, Admission::Needed);
        } else if self.is_open_batch_due() && byte_count > self.config.max_inline_batch_bytes {
            let is_inline = self.try_reserve_whole_commit(previous_sequence, byte_count);
            self.close_batch_as(is_inline, Admission::Granted);
        } else if byte_count >= self.get_bulk_batch_bytes()
            && !self.is_large_commit_possible(byte_count)
        {
            self.close_batch();
        }
    }

    pub(super) fn close_batch(&mut self) {
        let byte_count = self.open_batch.as_ref().map_or(0, |open| open.byte_count);
        self.close_batch_as(byte_count <= self.config.max_inline_batch_bytes, Admission::Granted);
    }

    fn close_batch_as(&mut self, is_inline: bool, admission: Admission) {
        let Some(OpenBatch { batch, previous_sequence, byte_count }) = self.open_batch.take()
        else {
            return;
        };
        if self.commit_mode != CommitMode::SharedLog {
            return;
        }
        let (segment, content) = if is_inline {
            (None, Some(BatchContent::Inline { blocks: batch, byte_count }))
        } else {
            let segment = self.allocate_segment();
            self.dirty.first_segment_sequence.get_or_insert(segment.position.sequence);
            let is_urgent = self.is_short_burst();
            self.unstarted_uploads.push(BulkUpload { batch, segment, byte_count, is_urgent });
            (Some(segment), None)
        };
        let end = self.applied;
        self.unlogged.push_back(ClosedBatch {
            previous_sequence,
            end,
            segment,
            content,
            admission,
        });
    }

    fn is_short_burst(&self) -> bool {
        self.burst_bytes / BURST_BATCH_DIVISOR < self.config.bulk_batch_bytes
    }

    fn get_bulk_batch_bytes(&self) -> u64 {
        let full_bytes = self.config.bulk_batch_bytes;
        let burst_batch_bytes = full_bytes / BURST_BATCH_DIVISOR;
        match self.is_short_burst() && burst_batch_bytes > self.config.max_inline_batch_bytes {
            true => burst_batch_bytes,
            false => full_bytes,
        }
    }

    fn is_open_batch_due(&self) -> bool {
        self.open_batch.as_ref().is_some_and(|open| self.flush_target > open.previous_sequence)
    }

    fn pop_loggable_batch(&mut self) -> Option<LogBatch> {
        let batch = self.unlogged.pop_front_if(|batch| batch.is_loggable())?;
        Some(LogBatch {
            volume: self.manifest.id,
            epoch: self.next_segment.position.epoch,
            previous_sequence: batch.previous_sequence,
            end: batch.end,
            content: batch.content?,
        })
    }
}
