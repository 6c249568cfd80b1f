//! The snapshots that this server has forked, by name.
//!
//! A fork reads its source's manifest after it has stored its pin, and fails if the snapshot is
//! retired. A deletion and a compaction both retire a root, so an outdated entry only costs an attempt.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::manifest::{Manifest, Snapshot, VolumeState};
use snapdisk_format::{KeyId, VolumeId};
use snapdisk_runtime::Instant;

use crate::access_scope::check_access;

const MAX_ENTRY_COUNT: usize = 4096;
/// The blocks of a source that was prefetched this recently are still in the cache.
const PREFETCH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct ForkSource {
    pub volume: VolumeId,
    pub tenant: Option<String>,
    pub key_id: Option<KeyId>,
    pub snapshot: Snapshot,
}

impl ForkSource {
    /// An entry replaces the resolution of `volume_name`, so it needs the same check of the tenant.
    fn is_accessible(&self, volume_name: &str) -> bool {
        let manifest = Manifest::new(self.volume, volume_name, VolumeState::Ready);
        check_access(&Manifest { tenant: self.tenant.clone(), ..manifest }).is_ok()
    }
}

struct Entry {
    source: ForkSource,
    next_prefetch_at: Instant,
}

/// The key is the volume's name and the snapshot's name.
#[derive(Default)]
pub(crate) struct SourceCache(Mutex<BTreeMap<(String, String), Entry>>);

impl SourceCache {
    pub fn find_source(&self, volume_name: &str, snapshot_name: &str) -> Option<ForkSource> {
        let key = (volume_name.to_owned(), snapshot_name.to_owned());
        let source = self.0.lock().get(&key).map(|entry| entry.source.clone());
        source.filter(|source| source.is_accessible(volume_name))
    }

    /// Returns `true` at most once in [`PREFETCH_INTERVAL`] for each entry.
    pub fn claim_prefetch(&self, volume_name: &str, snapshot_name: &str, now: Instant) -> bool {
        let mut entries = self.0.lock();
        let entry = entries.get_mut(&(volume_name.to_owned(), snapshot_name.to_owned()));
        let due_entry = entry.filter(|entry| entry.next_prefetch_at <= now);
        due_entry.map(|entry| entry.next_prefetch_at = now + PREFETCH_INTERVAL).is_some()
    }

    pub fn insert_source(&self, volume_name: &str, source: ForkSource) {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        let key = (volume_name.to_owned(), source.snapshot.name.clone());
        entries.insert(key, Entry { source, next_prefetch_at: Instant::default() });
    }

    pub fn remove_source(&self, volume_name: &str, snapshot_name: &str) {
        self.0.lock().remove(&(volume_name.to_owned(), snapshot_name.to_owned()));
    }
}
