//! Limits on memory in flight and on uninterrupted computation.

use std::sync::Arc;

use snapdisk_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// About 200 microseconds of work, at 3 microseconds to compress or copy a block.
const WORK_UNITS_PER_YIELD: usize = 64;

/// A first-come, first-served budget of bytes.
pub(super) struct ByteBudget {
    semaphore: Arc<Semaphore>,
    min_request: u32,
    capacity: u32,
}

impl ByteBudget {
    /// A request counts as at least `min_request` bytes, which bounds the number of holders.
    pub(super) fn new(capacity: u32, min_request: u32) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity as usize)), min_request, capacity }
    }

    /// A request above the capacity takes all of it.
    pub(super) async fn acquire_bytes(&self, length: u64) -> OwnedSemaphorePermit {
        let weight = length.clamp(self.min_request.into(), self.capacity.into()) as u32;
        self.semaphore.clone().acquire_many_owned(weight).await.expect("it is never closed")
    }
}

/// Makes a long computation yield regularly, so that it does not delay commits. It counts work
/// instead of time, which keeps the simulator deterministic.
pub(crate) struct WorkMeter<'a> {
    runtime: &'a Runtime,
    unit_count: usize,
}

impl<'a> WorkMeter<'a> {
    pub(crate) fn new(runtime: &'a Runtime) -> Self {
        Self { runtime, unit_count: 0 }
    }

    /// One unit is about the work of compressing one block.
    pub(crate) async fn add_work(&mut self, unit_count: usize) {
        self.unit_count += unit_count;
        if self.unit_count >= WORK_UNITS_PER_YIELD {
            self.unit_count = 0;
            self.runtime.yield_now().await;
        }
    }
}
