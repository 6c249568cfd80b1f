//! The reasons for which an attachment fails.

use std::time::Duration;

use snapdisk_protocol::gateway::Refusal;

/// How an attachment has ended. After the first two, the volume has every write that has completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachmentEnd {
    Detached,
    HandedOver,
    /// Writes that were not flushed may be lost.
    Unclean,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GatewayError {
    #[error("{0}")]
    InvalidConfig(&'static str),
    /// The message comes from a server, and names the volume or the attachment's holder.
    #[error("{0}")]
    Rejected(String),
    #[error("no server completed the attach within {timeout:?} (last error: {last_error})")]
    AttachTimeout { timeout: Duration, last_error: String },
    #[error("a request exceeded the stall timeout of {timeout:?} (last error: {last_error})")]
    Stalled { timeout: Duration, last_error: String },
    #[error(
        "the servers have rejected this gateway for {timeout:?}, because its credential is revoked \
         or their bucket has been restored or replaced (last error: {last_error})"
    )]
    RejectionTimeout { timeout: Duration, last_error: String },
    #[error("the attachment was ended by a forced attach, a detach, a deletion or its expiry")]
    AttachmentEnded,
    /// The volume has every write that has completed.
    #[error("the attachment was handed over to an incoming gateway")]
    HandedOver,
    /// Only a resume fails with it. The volume has every write that has completed.
    #[error("the previous process had begun a detach, which is now complete")]
    Detached,
    #[error(
        "the source has continued to write while this gateway's first write waited for the \
         handover, so the source keeps the attachment"
    )]
    SourceContinued,
    #[error("the attached snapshot {0} has been deleted, and another one has its name")]
    SnapshotNameReused(String),
    #[error("the volume has writes only up to number {applied}, but {durable} were durable")]
    WritesLost { applied: u64, durable: u64 },
    #[error("the server reported write {applied} applied and {durable} durable, of {last} sent")]
    InvalidProgress { applied: u64, durable: u64, last: u64 },
    #[error(
        "the volume's writes up to number {applied} are not this gateway's: this host was \
         cloned or restored with its memory, and another copy of it has written to the volume"
    )]
    Diverged { applied: u64 },
    #[error("the overlay of the ephemeral attachment failed: {0}")]
    Overlay(String),
    #[error("the saved state is invalid: {0}")]
    InvalidState(String),
    #[error("cannot map the file of retained writes: {0}")]
    SharedMemory(String),
}

impl GatewayError {
    /// Returns `None` if the end is unknown, as after a timeout. A resume may then continue the
    /// attachment, or determine its end.
    pub fn get_end(&self) -> Option<AttachmentEnd> {
        match self {
            Self::Detached => Some(AttachmentEnd::Detached),
            Self::HandedOver => Some(AttachmentEnd::HandedOver),
            Self::AttachmentEnded
            | Self::SourceContinued
            | Self::SnapshotNameReused(_)
            | Self::WritesLost { .. }
            | Self::InvalidProgress { .. }
            | Self::Diverged { .. }
            | Self::InvalidState(_) => Some(AttachmentEnd::Unclean),
            Self::InvalidConfig(_)
            | Self::Rejected(_)
            | Self::AttachTimeout { .. }
            | Self::Stalled { .. }
            | Self::RejectionTimeout { .. }
            | Self::Overlay(_)
            | Self::SharedMemory(_) => None,
        }
    }

    /// Reports whether no later attempt can resume the attachment either. Only then may its retained
    /// writes be deleted.
    pub fn is_final(&self) -> bool {
        self.get_end().is_some()
    }
}

impl From<Refusal> for GatewayError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::AttachmentEnded => Self::AttachmentEnded,
            Refusal::SourceContinued => Self::SourceContinued,
            refusal => Self::Rejected(refusal.to_string()),
        }
    }
}
