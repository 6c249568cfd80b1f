//! Errors of joining the cluster and of requests to a volume's owner.

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError, ErrorCode};
use snapdisk_log::takeover::CloseError;
use snapdisk_nbd::{HandshakeError, ProtocolError, TransportError};
use snapdisk_protocol::CallError;
use snapdisk_records::ObjectError;
use snapdisk_store::StartupFailure;
use snapdisk_volume::volume::VolumeError;

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(transparent)]
    InvalidConfig(#[from] CatalogError),
    #[error("cannot join the cluster: {0}")]
    Join(#[from] ObjectError),
    #[error("cannot join the cluster: {0}")]
    Layout(#[from] StartupFailure),
    #[error(
        "cannot join the cluster: the running server at {address} is also named {name}; choose \
         another name, or stop that server"
    )]
    DuplicateName { name: String, address: String },
    #[error(
        "cannot join the cluster: server {name} at {address} runs a release that is too old for a \
         rolling upgrade; stop all such servers, and start this one again to convert the bucket \
         from format version {format_version}"
    )]
    UnsupportedServerRunning { name: String, address: String, format_version: u16 },
    #[error(
        "cannot join the cluster: the bucket is a restored or cloned copy, so credentials that were \
         revoked since its backup would be valid again; choose the server that stopped \
         last, if it has kept its cache directory, or name those credentials in \
         --revoked-credentials; then pass --store-confirmation {confirmation}"
    )]
    UnknownRevocations { confirmation: String },
    #[error(
        "cannot join the cluster: the bucket may be a copy, because {cause}; if it is still the \
         original, whose objects were only rewritten in place or damaged, keep its clients with \
         --store-confirmation {original_confirmation}; if it is a restored or cloned copy, which \
         gets new tokens, name the credentials that were revoked since the backup in \
         --revoked-credentials, and pass --store-confirmation {confirmation}"
    )]
    PossibleCopy { cause: &'static str, original_confirmation: String, confirmation: String },
}

impl JoinError {
    pub(crate) fn is_store_rejection(&self) -> bool {
        matches!(self, Self::Join(ObjectError::Store(_)) | Self::Layout(StartupFailure::Request(_)))
    }
}

/// The failure of one attempt to run a request on a volume's owner.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum OwnerError {
    /// The owner has changed or did not answer, so the request is routed again.
    #[error("{0}")]
    Retry(String),
    #[error(transparent)]
    Failed(#[from] ApiError),
}

impl OwnerError {
    pub fn create_retry(cause: impl ToString) -> Self {
        Self::Retry(cause.to_string())
    }
}

impl From<VolumeError> for OwnerError {
    fn from(error: VolumeError) -> Self {
        let code = match error {
            VolumeError::Released | VolumeError::Fenced => return Self::create_retry(error),
            VolumeError::Object(error) => return error.into(),
            VolumeError::Attached { .. } | VolumeError::InUse => ErrorCode::InUse,
            VolumeError::ReplayPending
            | VolumeError::HandoverTimeout
            | VolumeError::HandoverTriggerMissing
            | VolumeError::HandoverCallDelayed
            | VolumeError::HandoverExpected
            | VolumeError::Unfenced(_)
            | VolumeError::ConnectionExpected { .. } => ErrorCode::Unavailable,
            VolumeError::OutOfRange { .. } => ErrorCode::InvalidArgument,
            _ => ErrorCode::FailedPrecondition,
        };
        ApiError::new(code, error.to_string()).into()
    }
}

impl From<CatalogError> for OwnerError {
    fn from(error: CatalogError) -> Self {
        Self::Failed(error.into())
    }
}

impl From<ObjectError> for OwnerError {
    fn from(error: ObjectError) -> Self {
        match error {
            ObjectError::Store(_) => Self::create_retry(error),
            _ => Self::Failed(error.into()),
        }
    }
}

impl From<CloseError> for OwnerError {
    fn from(error: CloseError) -> Self {
        match error {
            CloseError::Object(error @ ObjectError::NewerFormat { .. }) => error.into(),
            error => Self::create_retry(error),
        }
    }
}

impl From<CallError> for OwnerError {
    fn from(error: CallError) -> Self {
        match error {
            // Every further attempt would have the same length.
            CallError::Handshake(HandshakeError::Transport(TransportError::Protocol(
                cause @ ProtocolError::TooLong { .. },
            ))) => {
                ApiError::new(ErrorCode::LimitExceeded, format!("cannot call the owner: {cause}"))
                    .into()
            }
            error => Self::create_retry(error),
        }
    }
}

impl From<OwnerError> for ApiError {
    fn from(error: OwnerError) -> Self {
        match error {
            OwnerError::Retry(cause) => ApiError::new(ErrorCode::Unavailable, cause),
            OwnerError::Failed(error) => error,
        }
    }
}
