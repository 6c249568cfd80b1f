//! A limit on the memory of operations in flight.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Grants bytes in the order of the requests for them.
#[derive(Clone)]
pub struct ByteBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: u32,
}

impl ByteBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = u32::try_from(capacity_bytes).unwrap_or(u32::MAX).max(1);
        Self { semaphore: Arc::new(Semaphore::new(capacity_bytes as usize)), capacity_bytes }
    }

    /// A `length` above the capacity takes the whole budget. Cancel-safe.
    pub async fn reserve(&self, length: u32) -> OwnedSemaphorePermit {
        let permit = self.semaphore.clone().acquire_many_owned(length.min(self.capacity_bytes));
        permit.await.expect("the semaphore is never closed")
    }

    /// Holds whenever a reservation waits, because the first waiter takes all free bytes.
    pub fn is_exhausted(&self) -> bool {
        self.semaphore.available_permits() == 0
    }
}
