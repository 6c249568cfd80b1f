//! Bounds the bytes of large commits that one log has not stored yet.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::config::EngineConfig;

/// The capacity, as a multiple of `large_commit_bytes`.
const CAPACITY_FACTOR: u64 = 8;

#[derive(Clone)]
pub(crate) struct LargeCommitBudget(Arc<Semaphore>);

impl LargeCommitBudget {
    pub fn new(config: &EngineConfig) -> Self {
        Self(Arc::new(Semaphore::new((config.large_commit_bytes * CAPACITY_FACTOR) as usize)))
    }

    /// For a batch that passes the stream window, which limits its delay of other commits.
    pub fn try_reserve_streamed_batch(&self, byte_count: u64) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    /// Other commits wait for all bytes of such a batch, so `large_commit_bytes` fill the budget.
    pub fn try_reserve_whole_commit(&self, byte_count: u64) -> Option<OwnedSemaphorePermit> {
        self.try_reserve_streamed_batch(byte_count * CAPACITY_FACTOR)
    }
}
