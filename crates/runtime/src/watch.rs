//! A shared value that tasks can wait on.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// A mutex with an asynchronous condition variable. Waiters wake in a deterministic order.
#[derive(Debug, Default)]
pub struct Watch<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watch<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Locks the value. Changes made through the guard wake no task.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    /// Changes the value and wakes all waiters.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Calls `check` now and after each [`Watch::update`], until it returns a value.
    pub async fn wait_for<R>(&self, mut check: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = {
                let mut value = self.value.lock();
                if let Some(result) = check(&mut value) {
                    return result;
                }
                // Under the lock, so that it precedes the notification of any later update.
                self.changed.notified()
            };
            changed.await;
        }
    }

    /// Returns once `condition` holds.
    pub async fn wait_until(&self, mut condition: impl FnMut(&T) -> bool) {
        self.wait_for(|value| condition(value).then_some(())).await;
    }
}
