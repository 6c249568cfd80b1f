//! The API errors that several operations return.

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_records::ObjectError;
use snapdisk_store::StoreError;

pub(crate) fn convert_store_error(error: StoreError) -> ApiError {
    ObjectError::from(error).into()
}

pub(crate) fn create_missing_volume_error(name: &str) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("volume {name} does not exist"))
}

pub(crate) fn create_unreadable_manifest_error(name: &str, cause: ObjectError) -> ApiError {
    let mut error = ApiError::from(cause);
    if error.code == ErrorCode::DataLoss {
        error.message += &format!(
            "; restore that object, or delete volume {name} with --force --with-snapshots"
        );
    }
    error
}

pub fn create_in_use_error(name: &str) -> ApiError {
    ApiError::new(
        ErrorCode::InUse,
        format!("volume {name} is in use: a client is connected or attached"),
    )
}

pub fn create_pending_replay_error(name: &str) -> ApiError {
    ApiError::new(
        ErrorCode::Unavailable,
        format!("volume {name} is waiting for its gateway to resend writes after a failover"),
    )
}
