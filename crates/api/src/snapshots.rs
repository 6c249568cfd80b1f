//! Snapshots and their schedules.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotInfo {
    pub volume: String,
    pub name: String,
    pub size_bytes: u64,
    pub created_at_unix_seconds: u64,
    /// Scheduled snapshots expire, manual ones never do.
    pub is_scheduled: bool,
    /// The `TOKEN` of the volume's `NAME+TOKEN` when the snapshot was taken. The snapshot lacks no
    /// earlier write to that export. Null for a scheduled snapshot, and for an incomplete backup.
    pub volume_token: Option<String>,
    /// `NAME@SNAPSHOT+TOKEN`, which never denotes a later snapshot of the same name.
    #[serde(default)]
    pub export_name: String,
    /// The NBD URI of `export_name` on the answering server. Any other server accepts it too.
    #[serde(default)]
    pub uri: String,
}

/// Keeps a snapshot's data for one gateway, also after the deletion of the snapshot or its volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldInfo {
    pub id: String,
    pub volume: String,
    pub snapshot: String,
    /// The snapshot has been deleted or has expired. Another one may have its name.
    pub is_snapshot_deleted: bool,
    /// The gateway's host and process. Null if the hold's object is damaged.
    pub holder: Option<String>,
    pub created_at_unix_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshotRequest {
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotSchedule {
    /// The time between snapshots. Zero turns scheduled snapshots off.
    pub interval_seconds: u64,
    /// The age at which a scheduled snapshot expires.
    pub retention_seconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetScheduleRequest {
    /// Null returns the volume to the cluster's schedule.
    pub schedule: Option<SnapshotSchedule>,
}
