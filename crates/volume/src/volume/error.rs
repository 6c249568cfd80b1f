//! Errors of an owned volume.

use snapdisk_log::fence::FenceError;
use snapdisk_log::lease::Fenced;
use snapdisk_records::ObjectError;
use snapdisk_write_order::WriteRefusal;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VolumeError {
    /// The request had no effect, and no acknowledged write was lost. Repeat it at the next owner,
    /// with the original volume identifier and token.
    #[error("this server has released the volume")]
    Released,
    /// The request may have had an effect, and unsaved writes may be lost.
    #[error("{}", Fenced)]
    Fenced,
    #[error("the export token is no longer valid; get the current one with `snapdisk volume show`")]
    TokenMismatch,
    #[error("the attachment has ended")]
    AttachmentEnded,
    #[error("the gateway, or a clone of it, has opened a newer link")]
    LinkReplaced,
    #[error("the volume is attached by {holder}")]
    Attached { holder: String },
    #[error("the volume is in use")]
    InUse,
    #[error("the volume may be in use: server {server} had a client of it, and does not answer")]
    ConnectionExpected { server: String },
    #[error("an earlier attempt of this request was refused; use a new idempotency key")]
    AlreadyRefused,
    #[error("the volume's gateway has yet to replay its writes after a failover")]
    ReplayPending,
    #[error("the handover waits for a write")]
    HandoverDeferred,
    #[error("the source has continued to write since the incoming gateway received its write")]
    SourceContinued,
    #[error(
        "a server of format version 4 has forwarded the handover, which needs the owner itself"
    )]
    HandoverTriggerMissing,
    #[error("the source may have written while the call for the handover was in transit")]
    HandoverCallDelayed,
    #[error(
        "saving the source's writes took so long that the call for the handover may be obsolete"
    )]
    HandoverTimeout,
    #[error("the volume's gateway has just detached, and an incoming gateway may take over")]
    HandoverExpected,
    #[error("offset {offset} and length {length} exceed the volume's size of {size_bytes} bytes")]
    OutOfRange { offset: u64, length: u64, size_bytes: u64 },
    #[error("expected gateway write {expected}, received {received:?}")]
    WriteNumberGap { expected: u64, received: Option<u64> },
    #[error("the volume is single-writer, which this gateway cannot enforce")]
    SingleWriterUnsupported,
    #[error(transparent)]
    WriteRefused(#[from] WriteRefusal),
    #[error(transparent)]
    Unfenced(#[from] FenceError),
    #[error(transparent)]
    Object(#[from] ObjectError),
}

impl From<Fenced> for VolumeError {
    fn from(_: Fenced) -> Self {
        Self::Fenced
    }
}
