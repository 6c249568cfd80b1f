//! Detects a checkpoint whose store requests do not complete, so that its caller can cancel it, and
//! wait for the store without holding memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::{Location, ObjectId, SegmentId, keys};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::Operation;

use super::fetch::FetchKind;
use super::{ObjectCache, Shared};

/// How long a request must have been stalled, by [`snapdisk_store::Store::get_stall_duration`]. That
/// of reads is the timeout of their first attempt. A cancelled upload costs more.
pub(super) const READ_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The request itself must have waited for this fraction of its timeout, since the rest can be due to
/// the failures of other keys.
const OWN_WAIT_DIVISOR: u32 = 8;
/// Replaces both timeouts on a shard with an outage.
const OUTAGE_STALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreRequest {
    Read(Location),
    Upload(SegmentId),
}

#[derive(Default)]
pub(super) struct RequestMonitor(Mutex<State>);

#[derive(Default)]
struct State {
    /// By sequence number.
    pending: BTreeMap<u64, StoreRequest>,
    last_sequence: u64,
    /// When a request last ended, or `pending` last was empty.
    progress_at: Instant,
}

pub(super) struct PendingRequest<'a> {
    monitor: &'a RequestMonitor,
    runtime: &'a Runtime,
    sequence: u64,
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        let state = &mut *self.monitor.0.lock();
        state.pending.remove(&self.sequence);
        state.progress_at = self.runtime.now();
    }
}

impl StoreRequest {
    fn get_key(self) -> String {
        keys::get_object_key(match self {
            Self::Read(location) => location.object,
            Self::Upload(segment) => ObjectId::Segment(segment),
        })
    }
}

impl ObjectCache {
    /// Returns a view for one attempt of a checkpoint, which supports [`Self::find_stalled_request`].
    pub fn monitor_requests(&self) -> Self {
        Self { monitor: Some(Arc::default()), ..self.clone() }
    }

    /// Returns the oldest pending request of this view if it is stalled, and none has ended meanwhile.
    /// `timeout_factor` multiplies the timeouts.
    pub fn find_stalled_request(&self, timeout_factor: u32) -> Option<StoreRequest> {
        let (request, progress_at) = {
            let state = self.monitor.as_ref()?.0.lock();
            (*state.pending.first_key_value()?.1, state.progress_at)
        };
        self.is_stalled(request, progress_at, timeout_factor).then_some(request)
    }

    /// Returns whether the shard of `segment` has long failed all uploads of segments.
    pub fn are_uploads_stalled(&self, segment: SegmentId) -> bool {
        let (key, Shared { runtime, store, .. }) =
            (StoreRequest::Upload(segment).get_key(), &*self.shared);
        store.get_stall_duration(Operation::Put, &key, runtime.now()) >= UPLOAD_STALL_TIMEOUT
            || store.get_shard_outage(store.get_shard_index(&key)).is_some()
    }

    fn is_stalled(
        &self,
        request: StoreRequest,
        waiting_since: Instant,
        timeout_factor: u32,
    ) -> bool {
        let (key, Shared { runtime, store, .. }) = (request.get_key(), &*self.shared);
        let (operation, timeout) = match request {
            StoreRequest::Read(_) => (Operation::Get, READ_STALL_TIMEOUT),
            StoreRequest::Upload(_) => (Operation::Put, UPLOAD_STALL_TIMEOUT),
        };
        let (timeout, duration) =
            (timeout.saturating_mul(timeout_factor), runtime.now() - waiting_since);
        let has_outage = || store.get_shard_outage(store.get_shard_index(&key)).is_some();
        (duration >= timeout / OWN_WAIT_DIVISOR
            && store.get_stall_duration(operation, &key, waiting_since) >= timeout)
            || (duration >= OUTAGE_STALL_TIMEOUT && has_outage())
    }

    /// Returns whether another volume waits for memory that the checkpoint of this view's volume holds.
    pub fn is_checkpoint_memory_awaited(&self) -> bool {
        let budgets = self.list_segment_budgets().into_iter();
        budgets
            .chain(self.shared.fetcher.list_checkpoint_budgets())
            .any(|budget| budget.is_blocked_by(self.tenant))
    }

    /// Returns once the store has answered a read of the first byte of `location`.
    pub async fn probe_read(&self, location: Location) {
        let (view, location) = (self.disable_cache_fill(), Location { length: 1, ..location });
        // The next attempt of the checkpoint handles an error, since a log entry has a copy.
        view.get_extent(location, FetchKind::Demand).await.ok();
    }

    /// Stores `segment` without content. It is garbage, like the segments of a cancelled checkpoint.
    pub async fn probe_upload(&self, segment: SegmentId) -> Result<(), ObjectError> {
        let bytes = ObjectBuilder::new(ObjectId::Segment(segment), 0, false).finish();
        self.set_upload_caching(false).upload_segment(segment, bytes).await
    }

    /// `request` counts as pending until the result is dropped.
    pub(super) fn track_request(&self, request: StoreRequest) -> Option<PendingRequest<'_>> {
        let (monitor, runtime) = (self.monitor.as_deref()?, &self.shared.runtime);
        let state = &mut *monitor.0.lock();
        if state.pending.is_empty() {
            state.progress_at = runtime.now();
        }
        state.last_sequence += 1;
        state.pending.insert(state.last_sequence, request);
        Some(PendingRequest { monitor, runtime, sequence: state.last_sequence })
    }
}
