//! Listings of a location, and the choice of a backup and its volumes for a request.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_api::{
    ApiError, BackupList, BackupLocation, BackupVolumeInfo, ErrorCode, IncompleteBackupInfo,
    Problem,
};
use snapdisk_format::VolumeId;

use crate::Context;
use crate::format::{Backup, Catalog, Index, IndexEntry, RunNumber, UNKNOWN_CLUSTER};
use crate::location::{Access, LocationClient};
use crate::order::OrderedBackup;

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
    /// Returns the volumes that a request for all volumes lacks, since the backup omits them.
    pub fn list_omissions(&self, names: &[String]) -> Vec<Problem> {
        let mut problems = self.index.list_omissions(&self.backup);
        problems.retain(|_| names.is_empty());
        for Problem { message, .. } in &mut problems {
            let id = self.backup.number;
            *message = format!(
                "omitted from backup {id} ({message}); a restore by name takes the newest backup \
                 that has the volume"
            );
        }
        problems
    }

    /// Returns the parent of volume `id`, if the backup has it.
    pub fn find_parent(&self, id: VolumeId) -> Option<VolumeId> {
        self.entries.get(&id)?.parent.filter(|parent| self.entries.contains_key(parent))
    }
}

/// Without `id`, chooses the backup with the latest start among those that have all of `names` or,
/// for no names, among the backups of all volumes.
pub(crate) async fn select_volumes(
    location: &LocationClient,
    id: Option<RunNumber>,
    names: &[String],
) -> Result<Selection, ApiError> {
    let catalog = location.read_catalog().await?;
    let candidates = list_candidates(&location.name, &catalog, id, names.is_empty())?;
    let names = BTreeSet::from_iter(names);
    let (mut newest, mut missing_name) = (None::<(OrderedBackup, Index, _)>, String::new());
    for backup in candidates {
        if newest.as_ref().is_some_and(|(newest, ..)| newest.has_started_after_end(&backup)) {
            break;
        }
        let index: Index = location.read_object(&backup.get_index_key()).await?;
        let (mut selected, mut missing_names) = (BTreeSet::new(), names.clone());
        for entry in &index.volumes {
            if entry.name.as_ref().is_some_and(|it| names.is_empty() || missing_names.remove(it)) {
                selected.insert(entry.record.get_volume());
            }
        }
        let candidate = OrderedBackup { backup, start: index.start.clone() };
        if let Some(name) = missing_names.first() {
            missing_name.clone_from(name);
        } else if newest.as_ref().is_none_or(|(it, ..)| candidate.has_started_after_start(it)) {
            newest = Some((candidate, index, selected));
        }
    }
    let Some((OrderedBackup { backup, .. }, mut index, selected)) = newest else {
        let location_name = &location.name;
        let message = match id {
            Some(id) => format!("backup {id} has no volume {missing_name}"),
            None => format!("no backup in {location_name} has all named volumes ({missing_name})"),
        };
        return Err(ApiError::new(ErrorCode::NotFound, message));
    };
    let entries = index.volumes.drain(..).map(|it| (it.record.get_volume(), it)).collect();
    Ok(Selection { catalog, backup, index, entries, selected })
}

/// Returns at least one backup, in descending order of completion.
fn list_candidates(
    location_name: &str,
    catalog: &Catalog,
    id: Option<RunNumber>,
    needs_all_volumes: bool,
) -> Result<Vec<Backup>, ApiError> {
    let mut candidates = Vec::from_iter(catalog.iterate_live_backups().rev().cloned());
    candidates.retain(|backup| id.is_none_or(|id| backup.number == id));
    let Some(Backup { scope, .. }) = candidates.first().cloned() else {
        let suffix = id.map_or(String::new(), |id| format!(" {id}"));
        let message = format!("{location_name} has no complete backup{suffix}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    };
    if id.is_some() {
        return Ok(candidates);
    }
    // A new cluster's backup of nothing must not stand in for that of the lost cluster.
    let has_several_clusters = candidates.iter().any(|it| it.scope.cluster != scope.cluster);
    let has_unknown_cluster = candidates.iter().any(|it| it.scope.cluster == UNKNOWN_CLUSTER);
    candidates.retain(|backup| !needs_all_volumes || backup.scope.selection.is_none());
    let cause = if has_unknown_cluster {
        "has lost its catalog, and with it the clusters and times of some backups; choose one"
    } else if has_several_clusters {
        "has backups of several clusters; choose one"
    } else if candidates.is_empty() {
        "has no backup of all volumes; name the volumes, or choose a backup of named volumes"
    } else {
        return Ok(candidates);
    };
    let message = format!("{location_name} {cause} from `snapdisk backup list` with --backup");
    Err(ApiError::new(ErrorCode::InvalidArgument, message))
}
