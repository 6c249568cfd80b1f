//! Gives the errors of an attachment the codes of the API.

use std::io::ErrorKind;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_attach::GatewayError;
use snapdisk_attach::kernel::DeviceError;

use crate::error::HostError;

// The gateway protocol distinguishes these refusals only by their messages.
const NOT_FOUND_TEXT: &str = "does not exist";
const IN_USE_TEXT: &str = "; --force ";

pub(super) fn convert_error(error: &HostError) -> ApiError {
    let code = match error.get_root_cause() {
        _ if matches!(error, HostError::ClusterUnavailable(_)) => ErrorCode::Unavailable,
        HostError::Api(cause) => cause.code,
        HostError::Gateway(GatewayError::Rejected(text)) if text.contains(IN_USE_TEXT) => {
            ErrorCode::InUse
        }
        HostError::Gateway(GatewayError::Rejected(text)) if text.contains(NOT_FOUND_TEXT) => {
            ErrorCode::NotFound
        }
        HostError::Device(DeviceError::Busy(_)) => ErrorCode::InUse,
        HostError::Io { cause, .. } => match cause.kind() {
            ErrorKind::AddrInUse => ErrorCode::InUse,
            ErrorKind::PermissionDenied => ErrorCode::PermissionDenied,
            ErrorKind::NotFound
            | ErrorKind::NotADirectory
            | ErrorKind::InvalidInput
            | ErrorKind::InvalidFilename => ErrorCode::InvalidArgument,
            _ => ErrorCode::Internal,
        },
        _ => ErrorCode::FailedPrecondition,
    };
    ApiError::new(code, error.to_string())
}
