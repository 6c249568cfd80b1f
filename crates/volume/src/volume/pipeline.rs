//! The I/O of closed batches: their transfer to the log, and the upload of bulk segments.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::BatchLayout;
use snapdisk_format::manifest::Durability;
use snapdisk_format::{BLOCK_SIZE, EntryNumber, ObjectId, SegmentId};
use snapdisk_log::{
    BatchContent, InlineBlocks, LogBatch, RecordSource, WritePosition, retry_write,
};

use super::batch::{Batch, BatchEncoder, Source};
use super::commit_throttle::LoggedBatches;
use super::state::{BulkUpload, Scheduler, State, StreamedBatch};
use super::{Shared, Volume};
use crate::context::Context;

/// The blocks that a bulk upload compresses before it lets other tasks run.
const BLOCKS_PER_YIELD: usize = 64;

impl Shared {
    fn record_commit_waits(&self, end: WritePosition) {
        let Context { runtime, counters, .. } = &*self.context;
        for wait in self.commit_times.lock().take_waits(runtime.now(), end.sequence) {
            counters.commit_waits.record_wait(self.class, wait);
        }
    }
}

impl RecordSource for Shared {
    fn take_batches(&self, number: EntryNumber) -> Vec<LogBatch> {
        let taken_at = self.context.runtime.now();
        let enqueued_at = self.commit_times.lock().record_dequeue(taken_at);
        // Within the update, whose end can enqueue the volume again.
        let batches = self.state.update(|state| {
            let batches = state.take_batches(number);
            let byte_count = batches.iter().map(LogBatch::get_inline_bytes).sum();
            *self.last_logged_batches.lock() = LoggedBatches { taken_at, byte_count };
            self.context.checkpoint_scheduler.record_payload_bytes(self.shard_index, byte_count);
            batches
        });
        self.commit_times.lock().measure_batches(enqueued_at, &batches);
        batches
    }

    fn mark_acknowledged(&self, end: WritePosition) {
        self.commit_times.lock().record_acknowledgement(self.context.runtime.now());
        // A secondary shard hides a slow one at twice the PUTs, so `store` volumes must still leave it.
        if self.class == Durability::Replicated {
            self.record_commit_waits(end);
        }
        self.state.update(|state| state.advance_durable(end));
    }

    fn mark_stored(&self, end: WritePosition) {
        self.record_commit_waits(end);
        self.state.update(|state| state.advance_stored(end));
    }

    fn find_needed_entries(
        &self,
        retained_entries: &mut BTreeSet<EntryNumber>,
    ) -> Option<EntryNumber> {
        self.state.read(|state| {
            retained_entries.extend(state.get_retained_entries());
            state.get_first_needed_entry()
        })
    }

    fn find_needed_range(&self, start: EntryNumber) -> Option<Range<EntryNumber>> {
        self.state.read(|state| state.find_needed_range(start))
    }
}

impl Scheduler for Shared {
    fn enqueue_for_log(self: Arc<Self>) {
        let prior_wait = self.commit_times.lock().record_enqueue(self.context.runtime.now());
        let prior_wait = prior_wait.filter(|_| self.state.read(State::has_one_volatile_write));
        if self.find_commit_delay().is_some() {
            self.context.runtime.mark_coverage("commit_throttled");
            return Volume(self.clone()).spawn_until_ended(async move {
                while let Some(delay) = self.find_commit_delay() {
                    self.context.runtime.sleep(delay).await;
                }
                self.log.enqueue_source(Arc::<Self>::downgrade(&self));
            });
        }
        self.log.enqueue_source(Arc::<Self>::downgrade(&self));
        if let Some(duration) = prior_wait {
            self.log.report_prior_wait(duration);
        }
    }

    fn start_upload(self: Arc<Self>, upload: BulkUpload) {
        let volume = Volume(self);
        let task = volume.0.context.runtime.spawn_background(volume.clone().upload_batch(upload));
        volume.spawn_until_ended(task);
    }

    fn request_admission(self: Arc<Self>, batch: StreamedBatch) {
        Volume(self.clone()).spawn_until_ended(async move {
            let Context { runtime, stream_window, .. } = &*self.context;
            let _permit = stream_window.admit_batch(runtime, batch.byte_count).await;
            runtime.mark_coverage("large_commit_streamed");
            self.state.update(|state| state.admit_streamed_batch(batch.last_sequence));
            self.state.wait_until_durable(batch.last_sequence).await;
        });
    }
}

impl Volume {
    async fn upload_batch(self, upload: BulkUpload) {
        let BulkUpload { batch, segment, byte_count, is_urgent } = upload;
        let context = &self.0.context;
        let slot = context.encoder_slots.acquire().await;
        let encoding = encode_batch(context.clone(), batch.clone(), segment, byte_count);
        let (layout, bytes) =
            match context.auxiliary_encoder_slot.try_acquire().ok().filter(|_| is_urgent) {
                Some(_slot) => context.runtime.spawn_auxiliary(encoding).await,
                None => encoding.await,
            };
        drop(slot);
        if layout.iterate_blocks().any(|(_, location)| location.is_some()) {
            let upload = || context.object_cache.upload_segment(segment, bytes.clone());
            let store_segment = async {
                retry_write(&context.runtime, upload).await;
            };
            let is_cancelled = tokio::select! {
                biased;
                () = self.wait_for_store_outage(), if self.is_replicated() => {
                    context.runtime.mark_coverage("bulk_batch_streamed");
                    true
                }
                () = store_segment => false,
                () = self.wait_for_blocking_upload(segment) => true,
            };
            // If the PUT is applied nevertheless, its segment is garbage.
            if is_cancelled {
                batch.cancel_upload(&layout, &bytes);
                let content = BatchContent::Inline { blocks: batch, byte_count };
                return self.0.state.update(|state| state.finish_upload(segment, content));
            }
            context.counters.bulk_bytes.add(bytes.len() as u64);
        }
        batch.mark_stored(&layout);
        self.0.state.update(|state| state.finish_upload(segment, BatchContent::Uploaded(layout)));
        if self.0.state.read(State::is_flush_ready_for_log) {
            self.0.log.report_prior_wait(context.config.log_entry_interval);
        }
    }

    pub(super) fn is_replicated(&self) -> bool {
        self.get_manifest().epoch_durability == Durability::Replicated
    }

    /// Returns once only the replica set can commit. A store that is merely congested does not
    /// count, since streamed blocks are uploaded twice.
    pub async fn wait_for_store_outage(&self) {
        self.0.log.get_ownership().wait_for_store_outage().await;
    }
}

async fn encode_batch(
    context: Arc<Context>,
    batch: Arc<Batch>,
    segment: SegmentId,
    byte_count: u64,
) -> (BatchLayout, Bytes) {
    let is_compression_enabled = context.object_cache.get_config().is_compression_enabled;
    let mut builder =
        ObjectBuilder::new(ObjectId::Segment(segment), byte_count as usize, is_compression_enabled);
    let mut encoder = BatchEncoder::new(&mut builder);
    let mut block_count = 0;
    for (blocks, source) in batch.list_payloads() {
        let Source::Raw(data) = source else {
            encoder.append_zeros(blocks);
            continue;
        };
        let indices = blocks.start.iterate_until(blocks.end);
        for (index, block) in indices.zip(data.chunks(BLOCK_SIZE)) {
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
    (layout, bytes)
}
