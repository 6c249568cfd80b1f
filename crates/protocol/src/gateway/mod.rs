//! The protocol between a gateway and the servers.
//!
//! A connection carries one [`Call`] and its result. After a successful [`Call::Open`] it becomes
//! a *link*: a stream of [`Command`] frames to the server, and of [`Event`] frames from it.

mod fork;
mod frame;
mod handover;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
pub use snapdisk_block::{MAX_DATA_RANGES_QUERY_BYTES, Query, QueryKind, WriteKind};
use snapdisk_format::manifest::{
    CleanEnds, HandoverSource, Incarnation, SectorSizeRecord, WriteHash,
};
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_format::{AttachmentId, ExportToken, LogId, SnapshotId, VolumeId};

pub use fork::{AttachForkRequest, Forked};
pub use frame::{FrameReader, FrameWriter};
pub use handover::{HandoverRequest, HandoverTrigger, OwnerClockSample, TakenOver};
pub use snapdisk_format::export::EndpointId;

/// A server that holds its lease sends [`Event::Progress`] at least this often, unless the link is idle.
pub const SERVER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// A gateway sends a command at least this often.
pub const GATEWAY_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);

/// A gateway holds further queries back, since the server would stop reading its writes too.
pub const MAX_UNANSWERED_QUERY_COUNT: usize = 1024;

/// Any call may be repeated, or sent to several servers at once. Each names its result type, which
/// is sent as `Result<T, Refusal>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Looks up `NAME` or `NAME@SNAPSHOT`. Returns [`Resolved`].
    Resolve { target: String },
    /// Returns [`Attached`]. Attaching changes `token`, so a delayed duplicate has no effect.
    Attach(AttachRequest),
    /// Returns the [`Incarnation`] that serves the export, after a takeover if one is needed.
    Locate(Export),
    /// Like `Locate`, but moves the volume to the called server if its owner is still `unreachable`.
    Relocate { export: Export, unreachable: LogId },
    /// Only for the server that `Locate` returned. Ends the attachment's earlier link, and returns
    /// [`Opened`].
    Open(Export),
    /// Like `Open`, for an incoming gateway. The link only reads, and ends with the attachment `source`.
    /// With `detached_source`, it lasts as long as the handover is possible after that one's detach.
    OpenIncoming {
        volume: VolumeId,
        source: AttachmentId,
        #[serde(default)]
        detached_source: Option<HandoverSource>,
    },
    /// Passes the attachment to an incoming gateway. Returns [`TakenOver`].
    TakeOver(HandoverRequest),
    /// Like `Open` for a snapshot, but returns [`OpenedSnapshot`]. `is_confirmed` is false for the
    /// first link of an attachment, and the server then first stores `hold`. A server of format
    /// version 3 rejects this call and the next two.
    OpenSnapshot { hold: SnapshotHold, holder: String, is_confirmed: bool },
    /// Returns `()`. The caller must have another hold or a lease on the snapshot.
    StoreHold { hold: SnapshotHold, holder: String },
    /// Returns `()`, also if the hold does not exist, or stays because its link is still open.
    ReleaseHold(SnapshotHold),
    /// Returns `padding`, to show that large packets pass both ways.
    Echo { export: Export, padding: String },
    /// Returns `()`. Only for a cluster that reports [`Resolved::sector_size`].
    RecordSectorSize { volume: VolumeId, attachment: AttachmentId, record: SectorSizeRecord },
    /// Creates a volume as a fork, and attaches it in the same commit. Returns [`Forked`]. A server of
    /// format version 3 rejects this call.
    AttachFork(AttachForkRequest),
    /// Deletes the hold with which `OpenSnapshot` has been refused, and returns `()`. A server of format
    /// version 4 rejects this call, and deletes the hold with that refusal.
    DiscardHold(SnapshotHold),
    /// Like `Open`, but first reverses the attachment's expiry if the volume has not changed since.
    /// A server of format version 4 rejects this call.
    OpenExpired { volume: VolumeId, attachment: AttachmentId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachRequest {
    pub volume: VolumeId,
    pub token: ExportToken,
    pub attachment: AttachmentId,
    pub holder: String,
    #[serde(default)]
    pub endpoint: Option<EndpointId>,
    pub is_forced: bool,
    /// Attachments of this host whose gateways are dead. One of them is replaced without
    /// `is_forced`, once the owner has confirmed that its gateway is absent.
    #[serde(default)]
    pub dead_attachments: Vec<AttachmentId>,
    /// The gateway enforces [`Attached::is_single_writer`]. One of format version 3 does not.
    #[serde(default)]
    pub supports_single_writer: bool,
    /// `None` if the host has no record of an attachment of this volume.
    #[serde(default)]
    pub last_attachment: Option<LastAttachment>,
    /// If the volume is attached, the call has no effect and returns [`Attached::source`]. Only for a
    /// cluster that reports [`Resolved::supports_handover`].
    #[serde(default)]
    pub is_incoming: bool,
}

/// The last attachment of a volume that a host has started. A clone of that host has the same
/// endpoint, so the export name changes unless the host has itself ended the volume's latest attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastAttachment {
    pub id: AttachmentId,
    /// The owner has confirmed this host's clean detach.
    pub is_detached: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Export {
    Volume { volume: VolumeId, attachment: AttachmentId },
    Snapshot { volume: VolumeId, snapshot: SnapshotId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolved {
    pub volume: VolumeId,
    pub token: ExportToken,
    pub snapshot: Option<SnapshotId>,
    /// The addresses of some live servers.
    pub servers: Vec<String>,
    /// `None` while the cluster writes an earlier format, which has no such record.
    #[serde(default)]
    pub sector_size: Option<SectorSizeRecord>,
    #[serde(default)]
    pub supports_handover: bool,
    #[serde(default)]
    pub clean_ends: CleanEnds,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attached {
    pub owner: Incarnation,
    /// See [`snapdisk_format::manifest::Manifest::gateway_token`].
    pub gateway_token: Option<ExportToken>,
    /// See [`snapdisk_format::export::LatestAttachment::name_salt`].
    #[serde(default)]
    pub name_salt: u64,
    /// The gateway must apply the single-writer rule to its clients. The volume's setting cannot
    /// change during an attachment.
    #[serde(default)]
    pub is_single_writer: bool,
    /// `Some` for a new fork. It saves the gateway a [`Call::Resolve`].
    #[serde(default)]
    pub sector_size: Option<SectorSizeRecord>,
    /// The attachment that the gateway must take over before it writes.
    #[serde(default)]
    pub source: Option<AttachmentId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    #[serde(flatten)]
    pub progress: Progress,
    /// The hash that arrived with the write `progress.applied`. A gateway that has computed another
    /// one must not use the link.
    #[serde(default)]
    pub applied_hash: Option<WriteHash>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenedSnapshot {
    pub opened: Opened,
    /// The hold of this link. Unless it is the call's hold, the gateway must store it. The server
    /// chooses its identifier, since copies of a gateway's memory draw the same random numbers.
    pub hold: SnapshotHold,
}

/// A link encodes a variant by its index, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the server does not own the volume")]
    NotOwner,
    #[error("the volume's export token changed")]
    TokenChanged,
    #[error("the attachment has ended")]
    AttachmentEnded,
    /// Another server, or a later attempt, may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// No retry will succeed.
    #[error("{0}")]
    Rejected(String),
    /// Only for a [`HandoverTrigger`] other than a write.
    #[error("the handover waits for a write")]
    HandoverDeferred,
    /// Only for [`HandoverTrigger::Write`].
    #[error("the source has continued to write since the incoming gateway received its write")]
    SourceContinued,
    /// Only for [`HandoverTrigger::Write`]. The gateway repeats the call with an [`OwnerClockSample`].
    #[error("the handover needs a new sample of the owner's clock")]
    ClockSampleRequired { log: LogId, owner_time: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Applied only after write `number - 1`. A number always has the same content, except that an
    /// empty write may replace one that no client has seen succeed.
    Write {
        number: u64,
        offset: u64,
        kind: WriteKind,
        /// A gateway of format version 3 omits it, and such a server ignores the trailing bytes.
        #[serde(deserialize_with = "deserialize_trailing_field")]
        hash: Option<WriteHash>,
    },
    /// Makes the preceding writes durable now. [`Progress::durable`] is the answer.
    Flush,
    Query {
        id: QueryId,
        query: Query,
    },
    /// The preceding writes include every write that the gateway has acknowledged.
    FinishReplay,
    /// Ends the attachment cleanly. [`Refusal::AttachmentEnded`] is the answer.
    Detach,
    /// Also sent when `exported_size_bytes` changes.
    Heartbeat {
        /// The volume's size that the gateway's device or new clients see.
        exported_size_bytes: u64,
        /// Until the next command, the server may send progress only once, and after a resize. A
        /// gateway of format version 3 omits it, and such a server ignores the trailing byte.
        #[serde(deserialize_with = "deserialize_trailing_field")]
        is_idle: bool,
        /// The time since a client's last write. A link's first command has it. A gateway of format
        /// version 4 omits it, and such a server ignores the trailing bytes.
        #[serde(deserialize_with = "deserialize_trailing_field")]
        write_idle_time: Option<Duration>,
        /// The flushes and FUA writes of this process's clients. Format version 4 lacks it too.
        #[serde(deserialize_with = "deserialize_trailing_field")]
        flush_count: Option<u64>,
    },
}

pub type QueryId = u64;

fn deserialize_trailing_field<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Progress(Progress),
    /// The answer to a read has the data as its payload.
    Answer {
        id: QueryId,
        answer: Answer,
    },
    /// The addresses of some live servers, sent first and whenever they change.
    Servers(Vec<String>),
    /// The last frame of the link.
    End(Refusal),
    /// The write needs a damaged block, and had no effect. The link executes no further command.
    /// A gateway of an earlier release cannot decode it, and so replaces the link too.
    WriteFailed {
        number: u64,
        cause: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    DataRanges(Vec<Range<u64>>),
    Failed(String),
}

/// Acknowledges writes cumulatively. The server held its lease after it read these values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last write that reads return.
    pub applied: u64,
    /// The last write that survives the loss of the server.
    pub durable: u64,
    pub size_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode_message, encode_message};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Format3Command {
        Write { number: u64, offset: u64, kind: WriteKind },
    }

    #[test]
    fn write_is_compatible_with_format_3() {
        let (number, offset, kind) = (1, 2, WriteKind::Zeros { length: 3 });
        let earlier = Format3Command::Write { number, offset, kind };
        let message = postcard::to_io(&earlier, Vec::new()).unwrap();
        let expected = Command::Write { number, offset, kind, hash: None };
        assert_eq!(postcard::from_bytes(&message), Ok(expected));
        let current = Command::Write { number, offset, kind, hash: Some(WriteHash(4)) };
        let message = postcard::to_io(&current, Vec::new()).unwrap();
        assert_eq!(postcard::from_bytes(&message), Ok(earlier));
    }

    #[test]
    fn result_of_open_is_compatible_with_format_3() {
        let progress = Progress { applied: 2, durable: 1, size_bytes: 1 << 40 };
        let opened = Opened { progress, applied_hash: Some(WriteHash(4)) };
        assert_eq!(decode_message::<Opened>(&encode_message(&opened)).unwrap(), opened);
        assert_eq!(decode_message::<Progress>(&encode_message(&opened)).unwrap(), progress);
        let expected = Opened { progress, applied_hash: None };
        assert_eq!(decode_message::<Opened>(&encode_message(&progress)).unwrap(), expected);
    }

    #[test]
    fn refusals_keep_the_indexes_of_earlier_releases() {
        let refusals = [
            Refusal::NotOwner,
            Refusal::TokenChanged,
            Refusal::AttachmentEnded,
            Refusal::Unavailable(String::new()),
            Refusal::Rejected(String::new()),
        ];
        let indexes = refusals.map(|refusal| postcard::to_io(&refusal, Vec::new()).unwrap()[0]);
        assert_eq!(indexes, [0, 1, 2, 3, 4]);
    }
}
