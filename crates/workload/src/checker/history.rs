//! The recorded history: for each byte range, the writes that a read might still return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use super::archive::Archive;
use super::partition::Partition;
use super::write::{CacheId, ImageId, NEVER, Progress, Source, Time, Version, Versions, Write};

pub(super) const WHOLE_VOLUME: Range<u64> = 0..u64::MAX;

pub(super) enum Image {
    Volume(VolumeHistory),
    Snapshot(SnapshotHistory),
}

pub(super) struct VolumeHistory {
    pub versions: Partition<Versions>,
    /// The volume's snapshots share it.
    pub archive: Archive,
    /// The acknowledged writes that no flush has saved.
    pub unsaved_writes: Vec<Arc<Write>>,
    /// Whether any write but the initial content is saved, and so may have replaced a version.
    pub has_saved_write: bool,
    pub outstanding_reads: BTreeSet<Time>,
    /// The snapshots that may still be cut after a write that starts now.
    pub pending_snapshots: Vec<ImageId>,
    /// When a read first proved that a cache had lost a write.
    pub lost_caches: BTreeMap<CacheId, Time>,
}

/// A snapshot is a read of its whole volume, whose result later reads reveal piece by piece.
pub(super) struct SnapshotHistory {
    pub versions: Partition<Versions>,
    pub volume: ImageId,
    /// No failover permits a missing write of this cache.
    pub intact_cache: Option<CacheId>,
    pub started_at: Time,
    pub finished_at: Time,
    /// The checker's `loss_allowed_until` when the snapshot finished.
    pub loss_allowed_until: Time,
}

impl VolumeHistory {
    pub fn new(now: Time, source: Source) -> Self {
        let base = Write::new(now, source, None, None);
        base.acknowledge(now);
        Self {
            versions: Partition::new(smallvec![Version::new(base)]),
            archive: Archive::default(),
            unsaved_writes: Vec::new(),
            has_saved_write: false,
            outstanding_reads: BTreeSet::new(),
            pending_snapshots: Vec::new(),
            lost_caches: BTreeMap::new(),
        }
    }

    /// Forgets the versions in `range` that neither an outstanding nor a future read may return.
    /// Returns the largest number of versions that remain in one piece. `ended` is the progress of
    /// the write to `range` that has just ended.
    pub fn prune_versions(&mut self, range: &Range<u64>, ended: Progress) -> usize {
        self.has_saved_write |= ended.saved_at != NEVER;
        let can_prune = self.has_saved_write || ended.is_refused;
        let horizon = self.outstanding_reads.first().copied().unwrap_or(NEVER);
        self.archive.remove_saved_entries(horizon);
        let mut version_count = 0;
        self.versions.edit_range(range, |versions| {
            if can_prune {
                let saved_writes: SmallVec<[Arc<Write>; 4]> = versions
                    .iter()
                    .filter(|version| version.write.get_progress().saved_at < horizon)
                    .map(|version| version.write.clone())
                    .collect();
                versions.retain(|version| {
                    !version.write.get_progress().is_refused
                        && !saved_writes.iter().any(|saved| version.precedes(saved))
                });
                versions.shrink_to_fit();
            }
            version_count = version_count.max(versions.len());
        });
        version_count
    }
}

impl Image {
    pub fn get_versions(&self) -> &Partition<Versions> {
        match self {
            Self::Volume(volume) => &volume.versions,
            Self::Snapshot(snapshot) => &snapshot.versions,
        }
    }

    pub fn edit_versions(&mut self, range: &Range<u64>, edit: impl FnMut(&mut Versions)) {
        match self {
            Self::Volume(volume) => volume.versions.edit_range(range, edit),
            Self::Snapshot(snapshot) => snapshot.versions.edit_range(range, edit),
        }
    }

    pub fn add_write(&mut self, range: &Range<u64>, write: &Arc<Write>) {
        self.edit_versions(range, |versions| versions.push(Version::new(write.clone())));
    }
}
