//! The snapshots that one process is reading: temporary ones, and those of gateways.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use snapdisk_format::{SnapshotId, VolumeId};

#[derive(Default)]
pub struct OpenSnapshots(Mutex<BTreeMap<(VolumeId, SnapshotId), Weak<()>>>);

impl OpenSnapshots {
    /// The snapshot is open until all results for it are dropped.
    pub fn register_reader(&self, volume: VolumeId, snapshot: SnapshotId) -> Arc<()> {
        let mut readers = self.0.lock();
        readers.retain(|_, reader| reader.strong_count() > 0);
        let entry = readers.entry((volume, snapshot)).or_default();
        let registration = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&registration);
        registration
    }

    pub fn is_open(&self, volume: VolumeId, snapshot: SnapshotId) -> bool {
        self.0.lock().get(&(volume, snapshot)).is_some_and(|reader| reader.strong_count() > 0)
    }
}
