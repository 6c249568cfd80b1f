//! What a backup stores of a manifest, and what a restored volume records of its backup.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::copies::CopyPurpose;
use super::{Manifest, Snapshot, SnapshotKind, VolumeState};
use crate::{SnapshotId, VolumeId};

/// The prefix of the markers that [`RestoreOrigin::client_marker`] names.
pub const CLIENT_MARKER_PREFIX: &str = "cluster/restores/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreOrigin {
    /// The random identifier of the backup's index.
    pub backup: u64,
    /// The volume that was backed up.
    pub volume: VolumeId,
    /// Set if that volume had the same name in another cluster. While this marker exists, one of its
    /// clients may reconnect to an export name without a token.
    pub client_marker: Option<u64>,
}

impl RestoreOrigin {
    pub fn has_same_source(self, other: Self) -> bool {
        (self.backup, self.volume) == (other.backup, other.volume)
    }

    pub fn get_client_marker_key(id: u64) -> String {
        format!("{CLIENT_MARKER_PREFIX}{id:016x}")
    }
}

impl Manifest {
    /// Returns the fields that a restore needs, without any token. The snapshots include those whose
    /// `root_id` is in `fork_sources`, as hidden ones unless users see them. Without `is_named`, the
    /// result has no head and no other snapshot.
    pub fn create_backup_copy(&self, is_named: bool, fork_sources: &BTreeSet<SnapshotId>) -> Self {
        let copy_snapshot = |snapshot: &Snapshot| {
            let copy =
                Snapshot { request_id: None, token: None, last_loss: None, ..snapshot.clone() };
            let is_visible = !snapshot.is_retired && snapshot.kind != SnapshotKind::Hidden;
            if is_named && is_visible && !snapshot.is_temporary {
                return Some(copy);
            }
            let (kind, name) = (SnapshotKind::Hidden, String::new());
            let source = Snapshot { kind, name, is_retired: false, is_temporary: false, ..copy };
            fork_sources.contains(&snapshot.root_id).then_some(source)
        };
        let fields = if is_named {
            Self { state: VolumeState::Ready, ..self.copy_fields(CopyPurpose::Backup) }
        } else {
            let empty = Self::new(self.id, &self.name, VolumeState::Deleted);
            Self { size_bytes: self.size_bytes, ..empty }
        };
        Self {
            snapshots: self.snapshots.iter().filter_map(copy_snapshot).collect(),
            origin: self.origin.filter(|origin| origin.is_pin_required),
            ..fields
        }
    }
}
