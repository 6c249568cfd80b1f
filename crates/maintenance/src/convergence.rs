//! Bounds the compaction of a volume whose content does not change.
//!
//! A compaction replaces map pages, which can make its own output sparse. So that output is not
//! compacted until the content changes, and each older segment is emptied at most once.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{ExportToken, SegmentId, VolumeId, WriteSequence};

use crate::inventory::Inventory;

/// Evicting a volume only makes its current segments candidates again.
const MAX_VOLUME_COUNT: usize = 16 << 10;

/// Changes when users or expiry make garbage, but not with a snapshot of an unchanged head.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ContentVersion {
    covered_sequence: WriteSequence,
    token: ExportToken,
    distinct_root_count: usize,
    pin_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct CompactionBound {
    content_version: ContentVersion,
    /// The newest segment that may be compacted.
    pub last_candidate: Option<SegmentId>,
}

/// The bound of each volume's last compaction that this server planned.
#[derive(Default)]
pub(crate) struct CompactionBounds(Mutex<BTreeMap<VolumeId, CompactionBound>>);

impl CompactionBounds {
    pub fn get_bound(&self, manifest: &Manifest, inventory: &Inventory) -> CompactionBound {
        let snapshots = manifest.snapshots.iter().filter(|snapshot| !snapshot.is_retired);
        let root_pages: BTreeSet<_> =
            snapshots.map(|snapshot| snapshot.root.page).chain([manifest.root.page]).collect();
        let content_version = ContentVersion {
            covered_sequence: manifest.covered_sequence,
            token: manifest.token,
            distinct_root_count: root_pages.len(),
            pin_count: inventory.pins.len(),
        };
        let last_candidate = inventory.segment_sizes.keys().next_back().copied();
        (self.0.lock().get(&manifest.id).copied())
            .filter(|recorded| recorded.content_version == content_version)
            .unwrap_or(CompactionBound { content_version, last_candidate })
    }

    pub fn record_bound(&self, volume: VolumeId, bound: CompactionBound) {
        let mut bounds = self.0.lock();
        if bounds.len() == MAX_VOLUME_COUNT && !bounds.contains_key(&volume) {
            // Identifiers are random, so evicting the successor favors no volume.
            let successor = bounds.range(volume..).chain(bounds.iter()).next().map(|(&id, _)| id);
            bounds.remove(&successor.unwrap_or(volume));
        }
        bounds.insert(volume, bound);
    }
}
