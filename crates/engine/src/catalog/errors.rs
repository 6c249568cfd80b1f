//! The API errors that several operations return.

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_store::StoreError;

use crate::error::ObjectError;

impl From<ObjectError> for ApiError {
    fn from(error: ObjectError) -> Self {
        let code = match error {
            ObjectError::Missing { .. } | ObjectError::Corrupt { .. } => ErrorCode::DataLoss,
            ObjectError::NewerFormat { .. } => ErrorCode::FailedPrecondition,
            ObjectError::Store(_) => ErrorCode::Unavailable,
        };
        ApiError::new(code, error.to_string())
    }
}

pub(crate) fn convert_store_error(error: StoreError) -> ApiError {
    ObjectError::from(error).into()
}

pub(crate) fn report_missing_volume(name: &str) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("volume {name} does not exist"))
}

pub(super) fn report_unreadable_manifest(name: &str, cause: ObjectError) -> ApiError {
    let mut error = ApiError::from(cause);
    if error.code == ErrorCode::DataLoss {
        error.message += &format!(
            "; restore that object, or delete volume {name} with --force --with-snapshots"
        );
    }
    error
}

pub(crate) fn report_volume_in_use(name: &str) -> ApiError {
    ApiError::new(
        ErrorCode::InUse,
        format!("volume {name} is in use: a client is connected or attached"),
    )
}

pub(crate) fn report_pending_replay(name: &str) -> ApiError {
    ApiError::new(
        ErrorCode::Unavailable,
        format!("volume {name} is waiting for its gateway to resend writes after a failover"),
    )
}
