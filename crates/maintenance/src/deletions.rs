//! The volumes that were deleted through this server, and await their first collection.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_runtime::{Instant, Runtime, Watch};

/// Further deletions are left to the scan of the index.
const MAX_DELETION_COUNT: usize = 64 << 10;
const MAX_BATCH_SIZE: usize = 256;
/// The oldest deletion waits this fraction of its minimum age for others to join its batch.
const BATCH_DELAY_DIVISOR: u32 = 4;

pub struct DeletionQueue {
    runtime: Runtime,
    /// In ascending order of the time of deletion.
    entries: Watch<VecDeque<(Instant, IndexEntry)>>,
}

impl DeletionQueue {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, entries: Watch::default() }
    }

    pub(crate) fn record_deletion(&self, volume: VolumeId, name: &str) {
        let entry = IndexEntry { name: name.to_owned(), volume };
        self.entries.update(|entries| {
            if entries.len() < MAX_DELETION_COUNT {
                entries.push_back((self.runtime.now(), entry));
            }
        });
    }

    pub fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }

    /// Removes and returns the oldest deletions, once they are at least `min_age` old.
    pub async fn take_deletions(&self, min_age: Duration) -> Vec<IndexEntry> {
        let oldest = self.entries.wait_for(|entries| entries.front().map(|(time, _)| *time)).await;
        self.runtime.sleep_until(oldest + min_age + min_age / BATCH_DELAY_DIVISOR).await;
        let now = self.runtime.now();
        self.entries.update(|entries| {
            let due_count = entries.partition_point(|(time, _)| *time + min_age <= now);
            entries.drain(..due_count.min(MAX_BATCH_SIZE)).map(|(_, entry)| entry).collect()
        })
    }
}
