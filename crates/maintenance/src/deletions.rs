//! The volumes that were deleted through this server, and await their first collection.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_runtime::{Instant, Runtime, Watch};

/// Further deletions are left to the scan of the index.
const MAX_DELETION_COUNT: usize = 64 << 10;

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

    /// Removes the oldest deletion, and returns it once it is `min_age` old.
    pub async fn take_deletion(&self, min_age: Duration) -> IndexEntry {
        let (deleted_at, entry) = self.entries.wait_for(VecDeque::pop_front).await;
        self.runtime.sleep_until(deleted_at + min_age).await;
        entry
    }
}
