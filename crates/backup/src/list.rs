//! Listings of a location, and the choice of a backup and its volumes for a request.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_api::{
    ApiError, BackupList, BackupLocation, BackupVolumeInfo, ErrorCode, IncompleteBackupInfo,
};
use snapdisk_format::VolumeId;

use crate::Context;
use crate::format::{Backup, Catalog, Index, IndexEntry, RunNumber};
use crate::location::{Access, LocationClient};

pub async fn list_backups(
    context: &Context,
    location: &BackupLocation,
) -> Result<BackupList, ApiError> {
    let location = context.locations.open_location(location, Access::Read).await?;
    let catalog = location.run_until_outage(async { Ok(location.read_catalog().await?) }).await?;
    let incomplete_backups = catalog.open_runs.iter().map(|run| IncompleteBackupInfo {
        id: run.number,
        cluster: format!("{:016x}", run.scope.cluster),
        started_at_unix_seconds: run.started_at_unix_seconds,
    });
    Ok(BackupList {
        backups: catalog.iterate_live_backups().map(Backup::describe_backup).collect(),
        incomplete_backups: incomplete_backups.collect(),
    })
}

/// Returns the volumes of backup `id`, in ascending order of name.
pub async fn list_backup_volumes(
    context: &Context,
    location: &BackupLocation,
    id: u64,
) -> Result<Vec<BackupVolumeInfo>, ApiError> {
    let location = context.locations.open_location(location, Access::Read).await?;
    let selection = location.run_until_outage(select_volumes(&location, Some(id), &[])).await?;
    let describe_volume = |IndexEntry { name, size_bytes, snapshot_count, .. }| {
        Some(BackupVolumeInfo { name: name?, size_bytes, snapshot_count })
    };
    let mut volumes = Vec::from_iter(selection.entries.into_values().filter_map(describe_volume));
    volumes.sort_unstable_by(|first, second| first.name.cmp(&second.name));
    Ok(volumes)
}

/// A backup, and the volumes of it that a request names.
pub(crate) struct Selection {
    pub catalog: Catalog,
    pub backup: Backup,
    /// Without its volumes.
    pub index: Index,
    pub entries: BTreeMap<VolumeId, IndexEntry>,
    pub selected: BTreeSet<VolumeId>,
}

impl Selection {
    /// Returns the parent of volume `id`, if the backup has it.
    pub fn find_parent(&self, id: VolumeId) -> Option<VolumeId> {
        self.entries.get(&id)?.parent.filter(|parent| self.entries.contains_key(parent))
    }
}

/// Without `id`, chooses the newest backup that has all of `names` or, for no names, the newest
/// backup of all volumes, and otherwise the newest one.
pub(crate) async fn select_volumes(
    location: &LocationClient,
    id: Option<RunNumber>,
    names: &[String],
) -> Result<Selection, ApiError> {
    let catalog = location.read_catalog().await?;
    let mut candidates = Vec::from_iter(catalog.iterate_live_backups().rev().cloned());
    candidates.retain(|backup| id.is_none_or(|id| backup.number == id));
    let location_name = &location.name;
    // A new cluster's backup of nothing must not stand in for that of the lost cluster.
    if candidates.iter().any(|backup| backup.scope.cluster != candidates[0].scope.cluster) {
        let message = format!(
            "{location_name} has backups of several clusters; choose one from `snapdisk backup \
             list` with --backup"
        );
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    if names.is_empty() {
        candidates.sort_by_key(|backup| backup.scope.selection.is_some());
    }
    let names = BTreeSet::from_iter(names);
    let mut message = match id {
        Some(id) => format!("{location_name} has no complete backup {id}"),
        None => format!("{location_name} has no complete backup"),
    };
    for backup in candidates {
        let mut index: Index = location.read_object(&backup.get_index_key()).await?;
        let (mut selected, mut missing_names) = (BTreeSet::new(), names.clone());
        for entry in &index.volumes {
            if entry.name.as_ref().is_some_and(|it| names.is_empty() || missing_names.remove(it)) {
                selected.insert(entry.record.get_volume());
            }
        }
        let Some(missing_name) = missing_names.first() else {
            let entries = index.volumes.drain(..).map(|it| (it.record.get_volume(), it)).collect();
            return Ok(Selection { catalog, backup, index, entries, selected });
        };
        message = match id {
            Some(id) => format!("backup {id} has no volume {missing_name}"),
            None => format!("no backup in {location_name} has all named volumes ({missing_name})"),
        };
    }
    Err(ApiError::new(ErrorCode::NotFound, message))
}
