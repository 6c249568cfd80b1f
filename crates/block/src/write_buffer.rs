//! The bound on the memory of a device's writes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::memory_pool::MemoryAccount;

/// The cost of a write beside its payload. It also bounds the number of trims.
const WRITE_OVERHEAD_BYTES: u32 = 256;

pub struct WriteBuffer {
    capacity: Arc<Semaphore>,
    max_permit_bytes: u32,
    /// Each running call of `acquire_permit` holds a clone.
    waiters: Arc<()>,
    /// If the device shares a memory limit, each write also needs a charge of its permit's size.
    pub account: Option<Arc<MemoryAccount>>,
}

impl WriteBuffer {
    /// A larger write is charged only `max_permit_bytes`, which the device must be able to free
    /// without further requests.
    pub fn new(
        capacity_bytes: u32,
        max_permit_bytes: u32,
        account: Option<Arc<MemoryAccount>>,
    ) -> Self {
        assert!(max_permit_bytes <= capacity_bytes);
        Self {
            capacity: Arc::new(Semaphore::new(capacity_bytes as usize)),
            max_permit_bytes,
            waiters: Arc::default(),
            account,
        }
    }

    pub fn has_waiter(&self) -> bool {
        Arc::strong_count(&self.waiters) > 1
            || self.account.as_ref().is_some_and(|it| it.has_waiter())
    }

    /// Waits for the capacity for one write. Await it before receiving the payload.
    pub async fn acquire_permit(&self, payload_bytes: u32) -> OwnedSemaphorePermit {
        let permit_bytes =
            payload_bytes.saturating_add(WRITE_OVERHEAD_BYTES).min(self.max_permit_bytes);
        let _waiter = self.waiters.clone();
        let permit = self.capacity.clone().acquire_many_owned(permit_bytes).await;
        permit.expect("the semaphore is never closed")
    }
}
