//! The snapshots that this server has forked, by name.
//!
//! A fork reads its source's manifest after it has stored its pin, and fails if the snapshot is
//! retired. A deletion and a compaction both retire a root, so an outdated entry only costs an attempt.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};

use crate::access_scope::check_access;

const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) struct ForkSource {
    pub volume: VolumeId,
    pub tenant: Option<String>,
    pub snapshot: Snapshot,
}

impl ForkSource {
    /// An entry replaces the resolution of `volume_name`, so it needs the same check of the tenant.
    fn is_accessible(&self, volume_name: &str) -> bool {
        let manifest = Manifest::new(self.volume, volume_name, VolumeState::Ready);
        check_access(&Manifest { tenant: self.tenant.clone(), ..manifest }).is_ok()
    }
}

/// The key is the volume's name and the snapshot's name.
#[derive(Default)]
pub(crate) struct SourceCache(Mutex<BTreeMap<(String, String), ForkSource>>);

impl SourceCache {
    pub fn find_source(&self, volume_name: &str, snapshot_name: &str) -> Option<ForkSource> {
        let source =
            self.0.lock().get(&(volume_name.to_owned(), snapshot_name.to_owned())).cloned();
        source.filter(|source| source.is_accessible(volume_name))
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
