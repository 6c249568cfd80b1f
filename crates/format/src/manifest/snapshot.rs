//! The snapshots of a volume, and the snapshot that the volume was forked from.

use serde::{Deserialize, Serialize};

use super::sector_size::SectorSizeRecord;
use super::write_loss::WriteLossId;
use super::{Manifest, is_default};
use crate::catalog::Pin;
use crate::root::Root;
use crate::{ExportToken, SnapshotId, VolumeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: String,
    pub kind: SnapshotKind,
    /// A retired snapshot is invisible to users, but stays a root while it has a pin or a lease.
    pub is_retired: bool,
    pub created_at_unix_seconds: u64,
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub sector_size: SectorSizeRecord,
    /// Compaction may replace it by a root with the same content.
    pub root: Root,
    /// Names `root` in pins. It starts as `id`, and a replaced root keeps it in a retired entry.
    pub root_id: SnapshotId,
    /// The administrative request that created the snapshot.
    pub request_id: Option<u64>,
    /// The volume's token when that request took effect, unless the snapshot lacks writes to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<ExportToken>,
    /// The volume's last loss of writes before the snapshot. Format version 3 does not store it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_loss: Option<WriteLossId>,
    /// An export reads the snapshot, and a collection retires it once it is abandoned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_temporary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotKind {
    Manual,
    Scheduled,
    /// The source of forks of a live volume, or a root that compaction has replaced.
    Hidden,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkOrigin {
    pub volume: VolumeId,
    /// The pinned [`Snapshot::root_id`].
    pub snapshot: SnapshotId,
    /// The number of ancestors whose segments this volume could reference when it was forked.
    pub depth: u32,
    /// Cleared for good once no root references an inherited segment.
    pub is_pin_required: bool,
}

impl Manifest {
    /// Returns the pin that the volume was created with, even if it no longer needs it.
    pub fn get_origin_pin(&self) -> Option<Pin> {
        let ForkOrigin { volume: parent, snapshot, .. } = self.origin?;
        Some(Pin { parent, snapshot, child: self.id })
    }

    /// Returns the entries of `snapshots` that count against the limit. The others are the old
    /// roots that compaction has replaced, each of which has a later identifier than its root.
    pub fn count_limited_snapshots(&self) -> usize {
        self.snapshots.iter().filter(|snapshot| snapshot.root_id >= snapshot.id).count()
    }

    /// Returns the head, then the roots of the live and retired snapshots.
    pub fn iterate_roots(&self) -> impl Iterator<Item = &Root> {
        std::iter::once(&self.root).chain(self.snapshots.iter().map(|snapshot| &snapshot.root))
    }

    /// Returns the snapshots that users see, oldest first.
    pub fn iterate_visible_snapshots(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots
            .iter()
            .filter(|snapshot| !snapshot.is_retired && snapshot.kind != SnapshotKind::Hidden)
    }

    pub fn find_pinned_snapshot(&self, root_id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.root_id == root_id)
    }

    pub fn find_snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        let index = self.snapshots.binary_search_by_key(&id, |snapshot| snapshot.id).ok()?;
        Some(&self.snapshots[index])
    }

    /// Returns the copy of the snapshots: the fields that a fork or an export of a visible snapshot
    /// needs if this manifest is damaged.
    pub fn create_snapshot_copy(&self) -> Self {
        // The pattern is exhaustive, so a new field does not compile until it is copied or omitted.
        let &Self {
            id,
            ref name,
            ref tenant,
            labels: _,
            io_totals: _,
            version,
            commit_id: _,
            state,
            created_at_unix_seconds: _,
            size_bytes: _,
            sector_size: _,
            epoch: _,
            owner: _,
            settings,
            epoch_durability: _,
            token: _,
            generation: _,
            last_write_loss: _,
            is_write_cache_disabled: _,
            root: _,
            spill: _,
            covered_sequence: _,
            replay: _,
            watermark: _,
            attachment: _,
            gateway_token: _,
            latest_attachment: _,
            clean_ends: _,
            expired_attachment: _,
            gateway_idle_milliseconds: _,
            connections: _,
            is_epoch_complete: _,
            confirming_log: _,
            snapshots: _,
            last_snapshot_id,
            has_child_entries: _,
            last_collection: _,
            compaction_bound: _,
            origin,
            restored_from,
            schedule: _,
            request_ids: _,
            refused_request_ids: _,
            creation_request_id: _,
            predecessor: _,
            dropped_snapshots: _,
            superseded_results: _,
            is_temporary: _,
            is_deletion_forced: _,
            creating_command: _,
        } = self;
        let snapshots = self.iterate_visible_snapshots().cloned().collect();
        Self {
            tenant: tenant.clone(),
            version,
            settings,
            snapshots,
            last_snapshot_id,
            origin,
            restored_from,
            ..Self::new(id, name, state)
        }
    }
}
