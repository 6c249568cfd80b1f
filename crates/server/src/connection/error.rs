//! The error that ends a connection.

use snapdisk_api::ApiError;
use snapdisk_cluster::OwnerLoss;
use snapdisk_nbd::{ClientError, TransportError};
use snapdisk_protocol::CallError;
use snapdisk_runtime::TimeoutError;
use snapdisk_volume::volume::VolumeError;

/// The reason to close a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("credential {0:?} is revoked")]
    Revoked(String),
    #[error("credential {0:?} has expired")]
    Expired(String),
    #[error("the client {0}")]
    Timeout(#[from] TimeoutError),
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("the link to the volume's owner failed: {0}")]
    Link(#[from] ClientError),
    #[error(transparent)]
    OwnerLost(#[from] OwnerLoss),
    #[error("cannot follow the volume to its next owner: {0}")]
    Reopen(#[from] ApiError),
}
