//! Converts errors to the refusals of the gateway protocol.

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_volume::volume::VolumeError;

/// A failure of one server's store access must not end an attachment that another can serve.
pub(super) fn convert_api_error(error: ApiError) -> Refusal {
    match error.code {
        ErrorCode::Unavailable | ErrorCode::Internal | ErrorCode::DataLoss => {
            Refusal::Unavailable(error.message)
        }
        _ => Refusal::Rejected(error.message),
    }
}

/// For a call about an existing attachment, which only a deletion ends.
pub(super) fn convert_attachment_error(error: ApiError) -> Refusal {
    match error.code {
        ErrorCode::NotFound => Refusal::AttachmentEnded,
        // Released gateways would delete their retained writes after `Rejected`.
        _ => Refusal::Unavailable(error.message),
    }
}

pub(super) fn convert_store_error(error: impl std::error::Error) -> Refusal {
    Refusal::Unavailable(error.to_string())
}

pub(super) fn convert_volume_error(error: VolumeError) -> Refusal {
    match error {
        VolumeError::Released | VolumeError::Fenced => Refusal::NotOwner,
        VolumeError::AttachmentEnded => Refusal::AttachmentEnded,
        VolumeError::TokenMismatch => Refusal::TokenChanged,
        // The gateway repeats the command on a new link, until its stall timeout.
        error => Refusal::Unavailable(error.to_string()),
    }
}
