//! Backups in another bucket.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Problem;

/// Each server reaches it with its own credentials.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BackupLocation {
    /// `s3://BUCKET[/PREFIX]`.
    pub url: String,
    /// The URL of an S3-compatible service. Null for the service of the cluster's store.
    pub endpoint: Option<String>,
    /// Null for the region of the cluster's store.
    pub region: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBackupRequest {
    pub location: BackupLocation,
    /// Empty for all volumes.
    #[serde(default)]
    pub volumes: Vec<String>,
    /// Copy everything again, and share no object with an earlier backup.
    #[serde(default)]
    pub full: bool,
    /// Complete the backup without the volumes that cannot be copied.
    #[serde(default)]
    pub omit_failed: bool,
}

/// A complete backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupInfo {
    /// Unique within the location.
    pub id: u64,
    /// Identifies the cluster whose volumes it has.
    pub cluster: String,
    /// False if its request named volumes.
    pub has_all_volumes: bool,
    /// It has every write that was flushed before this time.
    pub started_at_unix_seconds: u64,
    pub completed_at_unix_seconds: u64,
    pub volume_count: u64,
    pub snapshot_count: u64,
    /// The volumes that `omit_failed` has left out.
    pub omitted_volume_count: u64,
    /// The bytes that the request that completed it wrote to the location.
    pub transferred_bytes: u64,
    /// It was found after the loss of the location's catalog, and a prune may have deleted parts of it.
    /// If an earlier release wrote it, its cluster is `ffffffffffffffff` and its times are zero.
    #[serde(default)]
    pub is_recovered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupReport {
    /// Null if the backup is incomplete because of `problems`.
    pub backup: Option<BackupInfo>,
    /// The volumes that could not be copied.
    pub problems: Vec<Problem>,
}

/// A backup that is in progress, or that the next request for the same volumes continues.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IncompleteBackupInfo {
    pub id: u64,
    pub cluster: String,
    pub started_at_unix_seconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupList {
    /// In the order of their completion.
    pub backups: Vec<BackupInfo>,
    pub incomplete_backups: Vec<IncompleteBackupInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupVolumeInfo {
    pub name: String,
    pub size_bytes: u64,
    pub snapshot_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyBackupRequest {
    pub location: BackupLocation,
    /// Null for the newest backup that has the volumes.
    pub backup: Option<u64>,
    /// Empty for all volumes.
    #[serde(default)]
    pub volumes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerifyBackupReport {
    pub backup: BackupInfo,
    pub volume_count: u64,
    pub verified_bytes: u64,
    /// The volumes that cannot be restored, or that could not be verified.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreBackupRequest {
    pub location: BackupLocation,
    /// Null for the newest backup that has the volumes.
    pub backup: Option<u64>,
    /// Empty for all volumes.
    #[serde(default)]
    pub volumes: Vec<String>,
    /// The name of the restored volume, if `volumes` has one.
    pub new_name: Option<String>,
    /// Existing tenants that get the backup's volumes of their name, although they may be other customers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub merged_tenants: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreBackupReport {
    pub backup: BackupInfo,
    pub restored_volume_count: u64,
    /// The volumes that an earlier request has restored from this backup. They were left unchanged.
    pub existing_volume_count: u64,
    pub transferred_bytes: u64,
    /// The volumes come from another cluster, so their names without a token are refused until a reset.
    pub needs_export_reset: bool,
    /// The cluster settings that differ from those of the backup's cluster, and were not applied.
    #[serde(default)]
    pub skipped_settings: Vec<String>,
    /// The volumes that could not be restored, among them those that the backup omits.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PruneBackupsRequest {
    pub location: BackupLocation,
    /// The complete or incomplete backups to remove.
    #[serde(default)]
    pub backups: Vec<u64>,
    /// Also remove all but this many backups of each cluster and each list of volumes.
    pub keep: Option<u32>,
    /// Report what would be deleted, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PruneBackupsReport {
    pub removed_backups: Vec<u64>,
    /// The removed backups whose objects remain for an incomplete backup, until a later prune.
    pub deferred_backups: Vec<u64>,
    /// The remaining backups that lack an object, and so do not count for `keep`.
    #[serde(default)]
    pub damaged_backups: Vec<u64>,
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupSchedule {
    pub location: BackupLocation,
    pub interval_seconds: u64,
    /// The number of this cluster's backups that remain after each scheduled one.
    pub keep: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupScheduleInfo {
    pub schedule: Option<BackupSchedule>,
    /// The start of the last backup of all volumes that omitted none.
    pub last_backup_at_unix_seconds: Option<u64>,
}
