//! The volume manifest: the one authority on a volume's content, owner and snapshots.

mod accounting;
mod attachment;
mod backup;
mod expiry;
mod generation;
mod handover;
mod invariants;
mod maintenance;
mod owner;
mod request_result;
mod sector_size;
mod settings;
mod snapshot;
mod transitions;
pub mod write_loss;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::accounting::{IoTotals, Label};
pub use self::attachment::{
    Attachment, CommandDigest, EndpointId, GatewayPosition, LatestAttachment, WriteHash,
};
pub use self::backup::{CLIENT_MARKER_PREFIX, RestoreOrigin};
pub use self::expiry::ExpiredAttachment;
pub use self::handover::{CleanEnds, HandoverSource};
pub use self::invariants::InvariantViolation;
pub use self::maintenance::{CollectionRecord, CompactionBound};
pub use self::owner::{ClientConnection, Incarnation, ReplaySource};
pub use self::request_result::RequestResult;
pub use self::sector_size::{InvalidSectorSize, SectorSize, SectorSizeRecord};
pub use self::settings::{Durability, InheritedSettings, IoLimits, Schedule};
pub use self::snapshot::{ForkOrigin, Snapshot, SnapshotKind};
use self::write_loss::WriteLoss;
use crate::catalog::parse_volume_id;
use crate::envelope::{Record, VersionRecord};
use crate::keys::{get_manifest_key, get_version_record_key};
use crate::root::Root;
use crate::{
    Epoch, ExportToken, Generation, SegmentId, SegmentPosition, SnapshotId, VolumeId, WriteSequence,
};

/// Replaced only by compare-and-swap, and never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: VolumeId,
    pub name: String,
    /// Never changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, Label>,
    /// As of the last commit by an owner.
    #[serde(default, skip_serializing_if = "is_default")]
    pub io_totals: IoTotals,
    /// Grows by one with each compare-and-swap, or by two if that is a release and an acquisition.
    pub version: u64,
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    pub state: VolumeState,
    pub created_at_unix_seconds: u64,
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub sector_size: SectorSizeRecord,
    pub epoch: Epoch,
    pub owner: Option<Incarnation>,
    #[serde(flatten)]
    pub settings: InheritedSettings,
    /// The class of `epoch`, which selects one of the owner's two logs.
    #[serde(default)]
    pub epoch_durability: Durability,
    pub token: ExportToken,
    /// The cluster generation in which the tokens and the attachment's identifier are valid.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: Generation,
    #[serde(default)]
    pub last_write_loss: WriteLoss,
    /// Every write that the owner has acknowledged is durable, and the owner clears this field before
    /// it acknowledges one that is not. A takeover then records no loss.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_write_cache_disabled: bool,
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
    #[serde(default, skip_serializing_if = "is_default")]
    pub clean_ends: CleanEnds,
    /// Needs [`crate::Feature::ReversibleExpiry`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_attachment: Option<Box<ExpiredAttachment>>,
    /// The time from a gateway's last write to this commit. Needs [`crate::Feature::GatewayIdleTime`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_idle_milliseconds: Option<u64>,
    /// The plain connections that may have been open when the last owner stopped serving.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connections: Vec<ClientConnection>,
    /// The owner has stopped serving, and `spill` has all of its writes. So a takeover loses none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_epoch_complete: bool,
    /// The mark: the incarnation whose peer set may confirm replies. That of an earlier owner stays
    /// until its set is fenced, or until the attachment's gateway has left it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirming_log: Option<crate::LogId>,
    /// Live and retired snapshots, in ascending order of identifier.
    pub snapshots: Vec<Snapshot>,
    pub last_snapshot_id: SnapshotId,
    /// Every fork of this volume has a [child entry](crate::catalog::Pin::get_child_entry_key).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_child_entries: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_collection: Option<CollectionRecord>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compaction_bound: Option<CompactionBound>,
    /// The snapshot that this volume was forked from.
    pub origin: Option<ForkOrigin>,
    /// The backup that this volume was restored from. Needs [`crate::Feature::Backups`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_from: Option<RestoreOrigin>,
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
    /// The `attach --fork-of` command that created the volume. Only that command attaches it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creating_command: Option<CommandDigest>,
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

    fn adopt_generation(&mut self, generation: Generation) {
        self.derive_tokens(generation);
    }

    fn get_tracked_version(&self) -> Option<VersionRecord> {
        // The replacement of a damaged manifest counts its versions from zero again, and GC deletes
        // the version record of a tombstone.
        (!matches!(self.state, VolumeState::Discarded | VolumeState::Tombstone))
            .then_some(VersionRecord { version: self.version, commit_id: self.commit_id })
    }
}

impl Manifest {
    /// Returns version 0 of a manifest that has no content, owner, snapshot or request.
    pub fn new(id: VolumeId, name: &str, state: VolumeState) -> Self {
        Self {
            id,
            name: name.to_owned(),
            tenant: None,
            labels: BTreeMap::new(),
            io_totals: IoTotals::default(),
            version: 0,
            commit_id: 0,
            state,
            created_at_unix_seconds: 0,
            size_bytes: 0,
            sector_size: SectorSizeRecord::default(),
            epoch: Epoch::default(),
            owner: None,
            settings: InheritedSettings::default(),
            epoch_durability: Durability::default(),
            token: ExportToken::default(),
            generation: Generation::default(),
            last_write_loss: WriteLoss::default(),
            is_write_cache_disabled: false,
            root: Root::default(),
            spill: None,
            covered_sequence: WriteSequence::default(),
            replay: Vec::new(),
            watermark: SegmentPosition::default(),
            attachment: None,
            gateway_token: None,
            latest_attachment: None,
            clean_ends: CleanEnds::default(),
            expired_attachment: None,
            gateway_idle_milliseconds: None,
            connections: Vec::new(),
            is_epoch_complete: false,
            confirming_log: None,
            snapshots: Vec::new(),
            last_snapshot_id: SnapshotId::default(),
            has_child_entries: false,
            last_collection: None,
            compaction_bound: None,
            origin: None,
            restored_from: None,
            schedule: None,
            request_ids: Vec::new(),
            refused_request_ids: Vec::new(),
            creation_request_id: None,
            creating_command: None,
            predecessor: None,
            dropped_snapshots: Vec::new(),
            superseded_results: Vec::new(),
            is_temporary: false,
            is_deletion_forced: false,
        }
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

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
