//! The volume manifest: the one authority on a volume's content, owner and snapshots.

mod request_result;

use std::num::NonZeroU64;
use std::time::Duration;

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

pub use self::request_result::RequestResult;
use crate::catalog::{Pin, parse_volume_id};
use crate::envelope::{Record, VersionRecord};
use crate::keys::{get_manifest_key, get_version_record_key};
use crate::root::Root;
use crate::write_loss::WriteLoss;
use crate::{
    AttachmentId, Epoch, ExportToken, LogId, SegmentId, SegmentPosition, SnapshotId, VolumeId,
    WriteSequence,
};

/// The first format version in which a manifest has a version record and a copy of its snapshots.
pub const MANIFEST_REDUNDANCY_FORMAT_VERSION: u16 = 3;

/// Replaced only by compare-and-swap, and never deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: VolumeId,
    pub name: String,
    /// Grows by one with each compare-and-swap.
    pub version: u64,
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    pub state: VolumeState,
    pub created_at_unix_seconds: u64,
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "SectorSizeRecord::is_default")]
    pub sector_size: SectorSizeRecord,
    pub epoch: Epoch,
    pub owner: Option<Incarnation>,
    /// The class that the next acquisition uses.
    #[serde(default)]
    pub durability: Durability,
    /// The class of `epoch`, which selects one of the owner's two logs.
    #[serde(default)]
    pub epoch_durability: Durability,
    #[serde(default)]
    pub limits: IoLimits,
    pub token: ExportToken,
    #[serde(default)]
    pub last_write_loss: WriteLoss,
    pub root: Root,
    /// The segment with a [`crate::log::Spill`], while damage prevents checkpoints. It and the
    /// segments that it names are not below `watermark`. `None` without an owner.
    pub spill: Option<SegmentId>,
    /// The last write that `root` and `spill` contain.
    pub covered_sequence: WriteSequence,
    /// Closed logs with writes after `covered_sequence`, oldest first. Empty without an owner.
    pub replay: Vec<ReplaySource>,
    /// A segment of this volume below this position that no root references is garbage forever.
    pub watermark: SegmentPosition,
    pub attachment: Option<Attachment>,
    /// Part of a gateway's export name. It changes when a client of an earlier gateway must not
    /// reconnect: after a restore, and after an attachment that ended without its gateway's detach.
    #[serde(rename = "last_unclean_attachment")]
    pub gateway_token: Option<ExportToken>,
    #[serde(default)]
    pub latest_attachment: Option<LatestAttachment>,
    /// The plain connections that may have been open when the last owner stopped serving.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connections: Vec<ClientConnection>,
    /// The owner has stopped serving, and `spill` has all of its writes. So a takeover loses none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_epoch_complete: bool,
    /// Live and retired snapshots, in ascending order of identifier.
    pub snapshots: Vec<Snapshot>,
    pub last_snapshot_id: SnapshotId,
    /// The snapshot that this volume was forked from.
    pub origin: Option<ForkOrigin>,
    /// Overrides the cluster's snapshot schedule.
    pub schedule: Option<Schedule>,
    /// The most recent administrative requests that took effect on this volume and on earlier
    /// volumes of the same name, oldest first. A repetition of one of them changes nothing.
    pub request_ids: Vec<u64>,
    /// Likewise for refused requests, so that a delayed attempt of one has no effect.
    #[serde(default)]
    pub refused_request_ids: Vec<u64>,
    /// The request that made the volume ready. `None` in an abandoned volume.
    pub creation_request_id: Option<u64>,
    /// The last earlier volume of the same name on which a request took effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<VolumeId>,
    /// The dropped snapshots that `request_ids` created, without their roots.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped_snapshots: Vec<Snapshot>,
    /// The results that later commits have changed, each with the last request that had it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded_results: Vec<(u64, RequestResult)>,
    /// An import writes to the volume, and a collection deletes it once it is abandoned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_temporary: bool,
    /// The volume was deleted with `force`, which voids the leases of its snapshots.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deletion_forced: bool,
}

impl Record for Manifest {
    const MAGIC: [u8; 4] = *b"SDMF";

    fn find_version_record_key(key: &str) -> Option<String> {
        // The copy of the snapshots has this type too.
        parse_volume_id(key).filter(|&id| key == get_manifest_key(id)).map(get_version_record_key)
    }

    fn get_tracked_version(&self) -> Option<VersionRecord> {
        // The replacement of a damaged manifest counts its versions from zero again, and GC deletes
        // the version record of a tombstone.
        (!matches!(self.state, VolumeState::Discarded | VolumeState::Tombstone))
            .then_some(VersionRecord { version: self.version, commit_id: self.commit_id })
    }
}

/// Where a write must be before its flush is acknowledged. `Replicated` needs format version 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// In the object store.
    #[default]
    Store,
    /// On the disks of all members of a replica set, or in the object store.
    Replicated,
}

/// The sector size of the last kernel device that could write the content, and whether the user
/// requested it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectorSizeRecord {
    #[default]
    Unknown,
    Detected512,
    Detected4096,
    Requested512,
    Requested4096,
}

impl SectorSizeRecord {
    /// The first format version whose servers keep this record.
    pub const FORMAT_VERSION: u16 = 3;

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A volume's rate limits. Any limit needs format version 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoLimits {
    pub max_iops: Option<NonZeroU64>,
    /// In bytes per second.
    pub max_bandwidth: Option<NonZeroU64>,
}

/// A digest of where a gateway's clients connect, such as a host and a socket path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EndpointId(u64);

impl EndpointId {
    pub fn new(description: &str) -> Self {
        Self(crc_fast::checksum(CrcAlgorithm::Crc64Nvme, description.as_bytes()))
    }

    /// Returns the different identifier that this endpoint has while format version 1 is active.
    /// A second call reverses that.
    pub fn convert_to_format_1(self) -> Self {
        Self(!self.0)
    }
}

/// A volume's current attachment or, without one, its most recent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestAttachment {
    pub id: AttachmentId,
    /// A gateway of an earlier release sends none.
    pub endpoint: Option<EndpointId>,
    /// `endpoint` is a result of [`EndpointId::convert_to_format_1`]. Earlier releases drop this field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_endpoint_converted: bool,
    /// Part of the gateway's export name. The next attachment inherits it only if it has the same
    /// endpoint, and no write lies between the two.
    pub name_salt: u64,
    /// The volume's last write when the attachment ended.
    pub end_sequence: Option<WriteSequence>,
}

impl Manifest {
    /// Counts a token that differs from that of `previous` as a loss, unless `are_writes_kept`.
    pub fn record_write_loss(&mut self, previous: &Manifest, are_writes_kept: bool) {
        if self.token != previous.token && !are_writes_kept {
            self.last_write_loss.record_loss(
                &previous.last_write_loss,
                previous.token,
                self.token,
                previous.attachment.is_some(),
            );
        }
    }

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

    /// Reports whether only an incarnation with one of `earlier_logs` can have had unsaved writes.
    pub fn has_earlier_incarnation_as_owner(&self, earlier_logs: &[LogId]) -> bool {
        self.attachment.is_none()
            && self.owner.as_ref().is_some_and(|owner| earlier_logs.contains(&owner.log))
    }

    /// Returns the log that has the records of the current epoch.
    pub fn get_owner_log(&self) -> Option<LogId> {
        self.owner.as_ref().map(|owner| match self.epoch_durability {
            Durability::Store => owner.log,
            Durability::Replicated => owner.log.get_replicated_log(),
        })
    }

    /// Appends the owner's log, which must be closed, to `replay`, unless a recovery has done so.
    pub fn add_owner_to_replay(&mut self) {
        if let Some(log) = self.get_owner_log()
            && self.replay.last().is_none_or(|source| source.epoch != self.epoch)
        {
            self.replay.push(ReplaySource { log, epoch: self.epoch, last_sequence: None });
        }
    }

    /// Returns the current attachment if its identifier is `id`.
    pub fn find_attachment(&self, id: AttachmentId) -> Option<&Attachment> {
        self.attachment.as_ref().filter(|attachment| attachment.position.attachment == id)
    }

    /// Returns for how long after a read of this manifest its attachment must not end.
    pub fn get_earlier_lease(&self) -> Duration {
        Duration::from_millis(
            self.attachment.as_ref().map_or(0, |it| it.earlier_lease_milliseconds),
        )
    }

    /// Reports whether `previous` has an attachment that this manifest lacks.
    pub fn ends_attachment(&self, previous: &Manifest) -> bool {
        let previous = previous.attachment.as_ref();
        previous.is_some_and(|it| self.find_attachment(it.position.attachment).is_none())
    }

    pub fn find_pinned_snapshot(&self, root_id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.root_id == root_id)
    }

    pub fn find_snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        let index = self.snapshots.binary_search_by_key(&id, |snapshot| snapshot.id).ok()?;
        Some(&self.snapshots[index])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeState {
    #[default]
    Creating,
    Ready,
    /// The head is gone, but retired snapshots remain.
    Deleted,
    /// Deleted while its manifest was damaged. Its roots are unknown, so all of its segments and
    /// its pin on its parent stay until no fork pins it.
    Discarded,
    /// No root remains.
    Tombstone,
}

/// One incarnation of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub log: LogId,
    pub name: String,
    /// The advertised NBD address, which also serves peers and gateways.
    pub address: String,
}

/// A plain NBD connection, which follows its volume from owner to owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConnection {
    pub id: u64,
    /// The server that has the client's socket.
    pub server: Incarnation,
    /// That server was shutting down, so the connection does not outlast its log.
    #[serde(default)]
    pub is_server_stopping: bool,
    pub has_written: bool,
    /// No other connection has written since this one can have sent its next write.
    pub is_sole_writer: bool,
    /// The time for which owners have waited for it under their leases.
    pub absent_milliseconds: u64,
}

/// The batches of one epoch in one closed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaySource {
    pub log: LogId,
    pub epoch: Epoch,
    /// The last write that counts. Without it, damage at the end of the log may hide any write.
    #[serde(default)]
    pub last_sequence: Option<WriteSequence>,
}

/// The last write of a gateway that a volume has applied. Numbers start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayPosition {
    pub attachment: AttachmentId,
    pub write_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The attachment, and the last of its writes that the manifest's root contains.
    pub position: GatewayPosition,
    /// Describes the gateway's host and process to operators.
    pub holder: String,
    /// A takeover may have lost acknowledged writes that the gateway has yet to resend.
    pub is_replay_pending: bool,
    /// The owner serves only the gateway under its lease, so a takeover need not wait for that lease.
    /// Needs format version 2.
    #[serde(default)]
    pub is_exclusive: bool,
    /// An earlier owner may serve the gateway for this long after this manifest was stored.
    #[serde(default)]
    pub earlier_lease_milliseconds: u64,
}

impl Attachment {
    pub fn new(position: GatewayPosition, holder: String) -> Self {
        Self {
            position,
            holder,
            is_replay_pending: false,
            is_exclusive: false,
            earlier_lease_milliseconds: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: String,
    pub kind: SnapshotKind,
    /// A retired snapshot is invisible to users, but stays a root while it has a pin or a lease.
    pub is_retired: bool,
    pub created_at_unix_seconds: u64,
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "SectorSizeRecord::is_default")]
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
    /// An export reads the snapshot, and a collection retires it once it is abandoned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_temporary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Zero disables the creation and the expiry of scheduled snapshots.
    pub interval_seconds: u64,
    pub retention_seconds: u64,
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
