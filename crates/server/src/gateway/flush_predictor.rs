//! Predicts that a gateway's writes will be flushed as soon as they are acknowledged.
//!
//! A client sends its flush only after its writes have completed. If their commit starts without that
//! flush, its round trip to the peers overlaps the one to the client. A wrong prediction costs only a
//! smaller record. See `journal/replicated-tail.md`.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The early commits that one flush allows. A gateway sends no flush for writes that it knows to be
/// durable, so a client that is slower than the peers needs one only this often.
const MAX_COMMITS_PER_FLUSH: u32 = 64;
/// A client that writes more between two flushes gets large batches instead.
const MAX_BYTES_PER_FLUSH: u64 = 2 << 20;
/// A flush of more uncommitted bytes allows none. The volume streams such a commit by itself.
const MAX_SMALL_COMMIT_BYTES: u64 = 256 << 10;
/// Each burst of writes gets its own record, so a client that usually has more between two flushes gets
/// no early commit. One excess proves nothing, since the gateway may have answered flushes itself.
const MAX_BURSTS_PER_FLUSH: u32 = 4;
/// Further writes wait for their flush, or share a later early commit.
const MAX_CONCURRENT_COMMIT_COUNT: usize = 2;

pub(super) struct FlushPredictor {
    /// Since the last flush.
    burst_count: u32,
    has_open_burst: bool,
    /// The last flush followed at most [`MAX_BURSTS_PER_FLUSH`] bursts.
    had_few_bursts: bool,
    remaining_commit_count: u32,
    /// Since the last flush.
    written_bytes: u64,
    /// Since the last flush or early commit.
    uncommitted_bytes: u64,
    slots: Arc<Semaphore>,
}

impl FlushPredictor {
    pub fn new() -> Self {
        let slots = Arc::new(Semaphore::new(MAX_CONCURRENT_COMMIT_COUNT));
        Self {
            burst_count: 0,
            has_open_burst: false,
            had_few_bursts: false,
            remaining_commit_count: 0,
            written_bytes: 0,
            uncommitted_bytes: 0,
            slots,
        }
    }

    pub fn record_write(&mut self, payload_length: u32) {
        self.burst_count = self.burst_count.saturating_add(u32::from(!self.has_open_burst));
        self.has_open_burst = true;
        self.written_bytes += u64::from(payload_length);
        self.uncommitted_bytes += u64::from(payload_length);
    }

    pub fn record_flush(&mut self) {
        let is_small = self.uncommitted_bytes <= MAX_SMALL_COMMIT_BYTES;
        let has_few_bursts = std::mem::take(&mut self.burst_count) <= MAX_BURSTS_PER_FLUSH;
        let had_few_bursts = std::mem::replace(&mut self.had_few_bursts, has_few_bursts);
        let is_predictable = is_small && (has_few_bursts || had_few_bursts);
        self.remaining_commit_count = if is_predictable { MAX_COMMITS_PER_FLUSH } else { 0 };
        (self.written_bytes, self.uncommitted_bytes) = (0, 0);
    }

    /// Ends a burst. Returns the permit for an early commit of the received writes, if they should have one.
    pub fn try_admit_commit(&mut self) -> Option<OwnedSemaphorePermit> {
        self.has_open_burst = false;
        if self.uncommitted_bytes == 0
            || self.remaining_commit_count == 0
            || self.written_bytes > MAX_BYTES_PER_FLUSH
        {
            return None;
        }
        let permit = self.slots.clone().try_acquire_owned().ok()?;
        self.remaining_commit_count -= 1;
        self.uncommitted_bytes = 0;
        Some(permit)
    }
}
