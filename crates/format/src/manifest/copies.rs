//! The fields of a manifest that its two partial copies have.

use super::Manifest;

pub(super) enum CopyPurpose {
    /// See [`Manifest::create_snapshot_copy`].
    Snapshots,
    /// See [`Manifest::create_backup_copy`].
    Backup,
}

impl Manifest {
    /// Returns a copy with the fields that `purpose` needs, apart from the snapshots.
    pub(super) fn copy_fields(&self, purpose: CopyPurpose) -> Self {
        // The pattern is exhaustive, so a new field does not compile until it is copied or omitted.
        let &Self {
            id,
            ref name,
            ref tenant,
            key_id,
            ref labels,
            io_totals: _,
            version,
            commit_id: _,
            state,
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
            ref root,
            spill: _,
            covered_sequence: _,
            replay: _,
            watermark: _,
            attachment: _,
            gateway_token: _,
            latest_attachment: _,
            clean_ends: _,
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
            schedule,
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
        let common =
            Self { tenant: tenant.clone(), key_id, settings, origin, ..Self::new(id, name, state) };
        match purpose {
            CopyPurpose::Snapshots => Self { version, last_snapshot_id, restored_from, ..common },
            CopyPurpose::Backup => Self {
                labels: labels.clone(),
                root: root.clone(),
                created_at_unix_seconds,
                size_bytes,
                sector_size,
                schedule,
                ..common
            },
        }
    }
}
