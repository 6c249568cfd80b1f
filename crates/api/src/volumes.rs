//! Volumes.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{DurabilityClass, Labels, SnapshotSchedule, SpaceUsage};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeInfo {
    pub name: String,
    /// Unlike the name, never reused.
    pub id: String,
    #[serde(default)]
    pub tenant: Option<String>,
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    pub size_bytes: u64,
    /// The logical block size of its kernel devices. Null for some imported and older volumes.
    pub sector_size_bytes: Option<u64>,
    pub created_at_unix_seconds: u64,
    #[serde(default)]
    pub durability: DurabilityClass,
    /// Advances each time that a server acquires the volume.
    pub epoch: u64,
    /// The name of the server that serves the volume.
    pub owner: Option<String>,
    /// `NAME+TOKEN`, the write-back export.
    pub export_name: String,
    /// The write-back export on the owner, or on the server that answered if there is no owner.
    pub uri: String,
    pub attachment: Option<AttachmentInfo>,
    /// The `id` of an expired attachment, whose gateway may return until a detach names it.
    #[serde(default)]
    pub expired_attachment_id: Option<String>,
    /// The identifier of the volume that this one was forked from.
    pub origin_id: Option<String>,
    pub snapshot_count: u64,
    /// The volume's own schedule. Null if the cluster's applies.
    pub schedule: Option<SnapshotSchedule>,
    /// The limit on reads and writes a second.
    pub max_iops: Option<u64>,
    /// The limit on bytes read and written a second.
    pub max_bandwidth: Option<u64>,
    /// A write is applied only if no other connection has written since its connection's handshake.
    #[serde(default)]
    pub single_writer: bool,
    /// An import created it, and garbage collection deletes it once it is abandoned.
    #[serde(default)]
    pub is_temporary: bool,
    /// Present only in the response that shows one volume.
    pub space: Option<SpaceUsage>,
}

/// A gateway's exclusive use of a volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentInfo {
    /// Never reused. A credential without write access gets a digest, which no call accepts.
    pub id: String,
    /// The gateway's host and process.
    pub holder: String,
    /// The gateway has yet to resend its writes after a failover.
    pub is_replay_pending: bool,
    /// Present only in the response that shows one volume, and null if the owner does not answer.
    #[serde(default)]
    pub gateway: Option<GatewayContact>,
}

/// The contact of a volume's owner with the gateway of its attachment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GatewayContact {
    /// The owner closes the connection of a gateway that has been silent for 10 s.
    pub is_connected: bool,
    /// The gateway's last message; it sends one every 2 s. Null if the current owner has had none.
    pub last_contact_unix_seconds: Option<u64>,
    /// The connected gateways that wait to take the attachment over.
    pub incoming_count: u64,
}

/// One entry of the list of volumes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeSummary {
    pub name: String,
    #[serde(default)]
    pub tenant: Option<String>,
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    pub size_bytes: u64,
    pub created_at_unix_seconds: u64,
    pub owner: Option<String>,
    pub is_attached: bool,
    #[serde(default)]
    pub durability: DurabilityClass,
    pub snapshot_count: u64,
    /// Why the volume's manifest cannot be read. Unless it is null, only `name` is known.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumeRequest {
    pub name: String,
    pub size_bytes: u64,
    /// 512 or 4096. Null for 4096, or for 512 if `size_bytes` is not a multiple of 4096.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sector_size_bytes: Option<u64>,
    /// Null for the cluster's `default_durability`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durability: Option<DurabilityClass>,
    /// Null for the credential's tenant, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
}

/// An absent field keeps its setting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateVolumeRequest {
    pub durability: Option<DurabilityClass>,
    /// 512 or 4096. A change moves the partitions of an MBR, and is refused while the volume is attached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sector_size_bytes: Option<u64>,
    /// Reads and writes a second: at least 50, or 0 for no limit.
    pub max_iops: Option<u64>,
    /// Bytes read and written a second: at least 1 MiB, or 0 for no limit.
    pub max_bandwidth: Option<u64>,
    /// Apply a write only if no other connection has written since its connection's handshake. A
    /// change is refused while a client is connected or the volume is attached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub single_writer: Option<bool>,
    /// The labels to add or replace. An empty value removes a label.
    #[serde(skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeVolumeRequest {
    pub size_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteVolumeRequest {
    /// Also delete the volume's snapshots.
    pub with_snapshots: bool,
    /// Delete the volume although it is in use.
    pub force: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkVolumeRequest {
    /// The name of the new volume.
    pub name: String,
    /// The snapshot to fork. Null for the source's current content.
    pub snapshot: Option<String>,
    /// Null for the source's class.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub durability: Option<DurabilityClass>,
    /// Null for the credential's tenant or, if it has none, the source's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreVolumeRequest {
    pub snapshot: String,
    /// If damage prevents a snapshot of the current content, discard the writes since its last checkpoint.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreVolumeResponse {
    pub volume: VolumeInfo,
    /// The new snapshot that holds the content from before the restore.
    pub backup_snapshot: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveVolumeRequest {
    /// The name of the target server. Null for a lightly loaded one.
    pub to: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveVolumeResponse {
    /// The name of the server that now owns the volume.
    pub owner: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DetachVolumeRequest {
    /// The `id` of the volume's `attachment`. A repeated request cannot end a later attachment.
    pub attachment_id: String,
    /// End the attachment although its gateway is still connected.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResetExportRequest {
    /// Selects the export name `NAME@SNAPSHOT`. Null for `NAME`.
    pub snapshot: Option<String>,
}
