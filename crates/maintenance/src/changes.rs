//! The volumes that this server has released or edited, and has not yet reported as changed.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use snapdisk_format::catalog::IndexEntry;

/// Further changes are left to the periodic visits.
const MAX_CHANGE_COUNT: usize = 64 << 10;

#[derive(Default)]
pub struct ChangeSet(Mutex<BTreeSet<IndexEntry>>);

impl ChangeSet {
    pub fn record_change(&self, entry: IndexEntry) {
        let mut entries = self.0.lock();
        if entries.len() < MAX_CHANGE_COUNT {
            entries.insert(entry);
        }
    }

    pub fn take_changes(&self) -> Vec<IndexEntry> {
        std::mem::take(&mut *self.0.lock()).into_iter().collect()
    }
}
