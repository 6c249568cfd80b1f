//! The lock that serializes the owner's changes of a manifest.

use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub(super) struct ManifestLock {
    mutex: Mutex<()>,
    /// Each waiting task has a clone, which is also dropped if the task is cancelled.
    waiters: Arc<()>,
}

impl ManifestLock {
    pub async fn lock(&self) -> MutexGuard<'_, ()> {
        let _waiter = self.waiters.clone();
        self.mutex.lock().await
    }

    pub fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.waiters) > 1
    }
}
