//! Object keys and encodings. This crate performs no I/O.

pub mod block;
pub mod catalog;
pub mod cluster;
pub mod envelope;
pub mod export;
mod feature;
mod ids;
pub mod keys;
pub mod log;
pub mod manifest;
pub mod page;
pub mod request;
pub mod root;
pub mod snapshot_hold;
pub mod tenant;
pub mod working_set;

pub use feature::{Feature, InactiveFeatureError};
pub use ids::{
    AttachmentDigest, AttachmentId, BLOCK_SIZE, BlockIndex, EntryNumber, Epoch, ExportToken,
    Generation, Location, LogId, ObjectId, RecordNumber, ReplicaId, SegmentId, SegmentPosition,
    SnapshotId, VolumeId, WriteSequence,
};
pub use log::replication;

/// The newest format version that this release reads, and writes once a cluster has activated it.
pub const FORMAT_VERSION: u16 = 5;

/// The oldest format version of a rolling upgrade. A server converts an older bucket to this version
/// before it joins, and shares a cluster only with servers that support it.
pub const MIN_ACTIVE_FORMAT_VERSION: u16 = 3;

/// The format version that every release reads. Frames whose encoding has not changed keep it.
pub const BASE_FORMAT_VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("truncated: {length} bytes, expected {expected_length}")]
    Truncated { length: usize, expected_length: usize },
    #[error("checksum mismatch")]
    ChecksumMismatch,
    #[error(
        "{0}, but the ETag is not its digest, so the stored object may be intact; if every client \
         of the store reads it as damaged and there is no copy, upload those bytes again or \
         delete it"
    )]
    Unproven(Box<DecodeError>),
    #[error("format version {0} is newer than version {FORMAT_VERSION}; upgrade snapdisk")]
    UnsupportedVersion(u16),
    #[error("it is an early version that has replaced a later one")]
    RolledBack,
    #[error("unknown codec {0}")]
    UnknownCodec(u8),
    #[error("malformed content: {0}")]
    Malformed(String),
}

impl DecodeError {
    pub fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Malformed(cause.to_string())
    }
}
