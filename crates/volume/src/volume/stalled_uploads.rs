//! Frees the write buffer of the bulk batches whose uploads keep failing, as in a shard's outage.
//!
//! Once other volumes wait for that memory, such a batch is written to the log instead. Its volume
//! admits no further write until the store accepts its segments, so this costs one buffer's bytes.

use std::time::Duration;

use snapdisk_format::{ObjectId, SegmentId, keys};
use snapdisk_log::retry_write;
use snapdisk_store::Operation;

use super::Volume;
use crate::context::Context;

/// How long the PUTs must have failed.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Volume {
    /// Returns once the caller must cancel the upload of `segment`, and log its batch.
    pub(super) async fn wait_for_blocking_upload(&self, segment: SegmentId) {
        let Context { runtime, stalled_batch_slot, .. } = &*self.0.context;
        let (slot, last_sequence) = loop {
            runtime.sleep(STALL_CHECK_INTERVAL).await;
            let first_end = self.0.state.read(|state| state.find_end_of_first_upload(segment));
            if let Some(last_sequence) = first_end.filter(|_| self.is_upload_blocking(segment)) {
                let slot = stalled_batch_slot.clone().acquire_owned().await;
                if self.is_upload_blocking(segment) {
                    break (slot, last_sequence);
                }
            }
        };
        runtime.mark_coverage("stalled_bulk_batch_logged");
        let was_stalled = self.0.state.update(|state| state.set_uploads_stalled(true));
        let volume = self.clone();
        self.spawn_until_ended(async move {
            volume.0.state.wait_until_durable(last_sequence).await;
            drop(slot);
            if !was_stalled {
                let Context { runtime, object_cache, .. } = &*volume.0.context;
                tokio::select! {
                    biased;
                    () = volume.wait_for_store_outage(), if volume.is_replicated() => {}
                    () = retry_write(runtime, || volume.probe_upload(object_cache)) => {}
                }
                volume.0.state.update(|state| state.set_uploads_stalled(false));
            }
        });
    }

    /// The log must work. A shard that is only slow or congested has no stall.
    fn is_upload_blocking(&self, segment: SegmentId) -> bool {
        let Context { runtime, store, buffer, .. } = &*self.0.context;
        let key = keys::get_object_key(ObjectId::Segment(segment));
        buffer.is_exhausted(self.0.class)
            && self.get_lease().get_start().is_some_and(|it| runtime.now() - it >= STALL_TIMEOUT)
            && (store.get_stall_duration(Operation::Put, &key, runtime.now()) >= STALL_TIMEOUT
                || store.get_shard_outage(self.0.shard_index).is_some())
    }
}
