//! Paces the batches that large commits stream to the replica set.
//!
//! A log acknowledges its records in order, so a small commit waits for all bytes that precede it.
//! The window bounds those bytes, and serves the volumes with streamed batches in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime, Watch};

/// After this delay of an acknowledgement, the log commits through the store. The window then admits
/// all batches, since it would otherwise admit its capacity once for each round trip to the store.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct StreamWindow {
    capacity_bytes: u64,
    /// The holder is the next to be admitted. Waiters acquire it in order.
    admission_lock: tokio::sync::Mutex<()>,
    /// The admission time and the size of each unacknowledged batch, by its number.
    batches: Watch<BTreeMap<u64, (Instant, u64)>>,
}

/// Occupies the window until it is dropped.
pub(crate) struct WindowPermit<'a> {
    window: &'a StreamWindow,
    number: u64,
}

impl StreamWindow {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, admission_lock: Default::default(), batches: Watch::default() }
    }

    /// Waits until the unacknowledged batches have less than the capacity, or one is overdue.
    pub async fn admit_batch(&self, runtime: &Runtime, byte_count: u64) -> WindowPermit<'_> {
        let _guard = self.admission_lock.lock().await;
        let oldest_time = self.batches.lock().values().next().map(|&(time, _)| time);
        let has_space = |batches: &BTreeMap<_, (Instant, u64)>| {
            batches.values().map(|(_, byte_count)| byte_count).sum::<u64>() < self.capacity_bytes
        };
        if let Some(time) = oldest_time {
            tokio::select! {
                biased;
                () = self.batches.wait_until(has_space) => {}
                () = runtime.sleep_until(time + ACKNOWLEDGEMENT_TIMEOUT) => {}
            }
        }
        let mut batches = self.batches.lock();
        let number = batches.last_key_value().map_or(0, |(number, _)| number + 1);
        batches.insert(number, (runtime.now(), byte_count));
        WindowPermit { window: self, number }
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        self.window.batches.update(|batches| batches.remove(&self.number));
    }
}
