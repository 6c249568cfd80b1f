//! The snapshots that this server has forked, by name.
//!
//! A fork reads its source's manifest after it has stored its pin, and fails if the snapshot is
//! retired. A deletion and a compaction both retire a root, so an outdated entry only costs an attempt.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Snapshot;

const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) struct ForkSource {
    pub volume: VolumeId,
    pub snapshot: Snapshot,
}

/// The key is the volume's name and the snapshot's name.
#[derive(Default)]
pub(crate) struct SourceCache(Mutex<BTreeMap<(String, String), ForkSource>>);

impl SourceCache {
    pub fn find_source(&self, volume_name: &str, snapshot_name: &str) -> Option<ForkSource> {
        self.0.lock().get(&(volume_name.to_owned(), snapshot_name.to_owned())).cloned()
    }

    pub fn insert_source(&self, volume_name: &str, source: ForkSource) {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        entries.insert((volume_name.to_owned(), source.snapshot.name.clone()), source);
    }

    pub fn remove_source(&self, volume_name: &str, snapshot_name: &str) {
        self.0.lock().remove(&(volume_name.to_owned(), snapshot_name.to_owned()));
    }
}
