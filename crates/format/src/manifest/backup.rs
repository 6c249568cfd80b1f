//! What a backup stores of a manifest, and what a restored volume records of its backup.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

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

    pub fn get_client_marker_keys(id: u64) -> [String; 2] {
        ["", "-copy"].map(|suffix| format!("{CLIENT_MARKER_PREFIX}{id:016x}{suffix}"))
    }
}

impl Manifest {
    /// Returns the tenant by which grants are checked. A restore's temporary volume can have the data of
    /// any tenant, so it gets a name that no tenant has, and is no template.
    pub fn get_grant_tenant(&self) -> Option<&str> {
        let is_fork_source = self.is_temporary && self.restored_from.is_some();
        self.tenant.as_deref().or(is_fork_source.then_some("~restore"))
    }

    /// Returns the fields that a restore needs, without any token. The snapshots include those whose
    /// `root_id` is in `fork_sources`, as hidden ones unless users see them. Without `is_named`, the
    /// result has no head and no other snapshot.
    pub fn create_backup_copy(&self, is_named: bool, fork_sources: &BTreeSet<SnapshotId>) -> Self {
        // The pattern is exhaustive, so a new field does not compile until it is copied or omitted.
        let Self {
            id,
            name,
            version: _,
            commit_id: _,
            state: _,
            created_at_unix_seconds,
            size_bytes,
            sector_size,
            epoch: _,
            owner: _,
            settings,
            epoch_durability: _,
            token: _,
            generation: _,
            last_write_loss: _,
            is_write_cache_disabled: _,
            root,
            spill: _,
            covered_sequence: _,
            replay: _,
            watermark: _,
            attachment: _,
            gateway_token: _,
            latest_attachment: _,
            connections: _,
            is_epoch_complete: _,
            confirming_log: _,
            snapshots,
            last_snapshot_id: _,
            origin,
            schedule,
            request_ids: _,
            refused_request_ids: _,
            creation_request_id: _,
            predecessor: _,
            dropped_snapshots: _,
            superseded_results: _,
            is_temporary: _,
            is_deletion_forced: _,
            restored_from: _,
            clean_ends: _,
            expired_attachment: _,
            gateway_idle_milliseconds: _,
            tenant,
            labels,
            io_totals: _,
            has_child_entries: _,
            last_collection: _,
            compaction_bound: _,
            creating_command: _,
        } = self;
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
        let sources = Self {
            size_bytes: *size_bytes,
            snapshots: snapshots.iter().filter_map(copy_snapshot).collect(),
            origin: origin.filter(|origin| origin.is_pin_required),
            ..Self::new(*id, name, VolumeState::Deleted)
        };
        if !is_named {
            return sources;
        }
        Self {
            state: VolumeState::Ready,
            created_at_unix_seconds: *created_at_unix_seconds,
            sector_size: *sector_size,
            settings: *settings,
            root: root.clone(),
            schedule: *schedule,
            tenant: tenant.clone(),
            labels: labels.clone(),
            ..sources
        }
    }
}
