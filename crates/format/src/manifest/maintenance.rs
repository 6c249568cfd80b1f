//! The progress of maintenance, which a manifest stores so that the next server repeats no work.
//!
//! These records only select work. No deletion depends on them, so a lost or outdated one is safe.

use std::collections::{BTreeMap, BTreeSet};

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use super::{Manifest, Snapshot, SnapshotKind, VolumeState};
use crate::{Location, SegmentId};

/// The last collection that ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionRecord {
    /// The result of [`Manifest::compute_garbage_digest`] after that collection.
    pub digest: u64,
    pub unix_seconds: u64,
}

/// Excludes the output of a compaction from further compactions until the content changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionBound {
    /// The result of [`Manifest::compute_content_digest`] when the compaction was planned.
    pub digest: u64,
    /// The newest segment that may be compacted.
    pub last_candidate: Option<SegmentId>,
}

fn compute_digest(value: impl Serialize) -> u64 {
    let bytes = postcard::to_allocvec(&value).expect("the value has no sequence of unknown length");
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes)
}

impl Manifest {
    /// Changes when a collection may have new work. It does not change with a further scheduled
    /// snapshot of an unchanged head, nor with the expiry of one whose root a visible snapshot shares,
    /// until `expiry_batch_size` such snapshots have expired.
    pub fn compute_garbage_digest(&self, expiry_batch_size: usize) -> u64 {
        let (duplicates, others) = self.partition_invisible_snapshots();
        let other_ids: Vec<_> = others.iter().map(|it| (it.id, it.is_retired)).collect();
        compute_digest((
            (self.state, self.epoch, self.owner.is_some(), self.watermark, self.origin),
            (&self.root, self.size_bytes, self.list_visible_roots(), self.has_temporary_content()),
            (other_ids, duplicates.len() / expiry_batch_size.max(1)),
        ))
    }

    /// Changes when users or expiry make garbage, but not with a snapshot of an unchanged head, and
    /// not with a compaction.
    pub fn compute_content_digest(&self, pin_count: usize) -> u64 {
        let snapshots = self.snapshots.iter().filter(|snapshot| !snapshot.is_retired);
        let root_pages: BTreeSet<_> =
            snapshots.map(|snapshot| snapshot.root.page).chain([self.root.page]).collect();
        compute_digest((self.covered_sequence, self.token, root_pages.len(), pin_count))
    }

    /// Returns whether a collection can gain work without a change of this manifest: from the passage
    /// of time, or from the end of a pin, a hold or a lease.
    pub fn awaits_collection(&self) -> bool {
        self.state != VolumeState::Ready
            || self.has_temporary_content()
            || self.partition_invisible_snapshots().1.iter().any(|snapshot| snapshot.is_retired)
    }

    fn has_temporary_content(&self) -> bool {
        self.is_temporary || self.iterate_visible_snapshots().any(|it| it.is_temporary)
    }

    /// Returns the root pages of the visible snapshots, each with the size of its newest snapshot.
    fn list_visible_roots(&self) -> BTreeMap<Option<Location>, u64> {
        self.iterate_visible_snapshots().map(|it| (it.root.page, it.size_bytes)).collect()
    }

    /// Returns the expired scheduled snapshots whose drop would free no segment, and then all other
    /// retired or hidden snapshots.
    fn partition_invisible_snapshots(&self) -> (Vec<&Snapshot>, Vec<&Snapshot>) {
        let visible_roots = self.list_visible_roots();
        (self.snapshots.iter())
            .filter(|it| it.is_retired || it.kind == SnapshotKind::Hidden)
            .partition(|it| {
                it.kind == SnapshotKind::Scheduled && visible_roots.contains_key(&it.root.page)
            })
    }
}
