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
/// Further writes wait for their flush, or share a later early commit.
const MAX_CONCURRENT_COMMIT_COUNT: usize = 2;

pub(super) struct FlushPredictor {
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
        Self { remaining_commit_count: 0, written_bytes: 0, uncommitted_bytes: 0, slots }
    }

    pub fn record_write(&mut self, payload_length: u32) {
        self.written_bytes += u64::from(payload_length);
        self.uncommitted_bytes += u64::from(payload_length);
    }

    pub fn record_flush(&mut self) {
        let is_small = self.uncommitted_bytes <= MAX_SMALL_COMMIT_BYTES;
        self.remaining_commit_count = if is_small { MAX_COMMITS_PER_FLUSH } else { 0 };
        (self.written_bytes, self.uncommitted_bytes) = (0, 0);
    }

    /// Returns the permit for an early commit of the received writes, if they should have one.
    pub fn try_admit_commit(&mut self) -> Option<OwnedSemaphorePermit> {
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
