//! The error that every call returns.

use serde::{Deserialize, Serialize};
use snapdisk_model::{CatalogError, MutationError};
use utoipa::ToSchema;

/// The class of a failure, for programs to branch on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A parameter is malformed or out of range.
    InvalidArgument,
    /// The volume, snapshot or server does not exist.
    NotFound,
    /// The name is taken.
    AlreadyExists,
    /// A client is connected or attached to the volume.
    InUse,
    /// The current state forbids the operation, such as deleting a volume that has snapshots.
    FailedPrecondition,
    /// A stated limit of count or size is reached.
    LimitExceeded,
    /// The request has no valid credential.
    Unauthenticated,
    /// The credential does not cover the volume or the operation.
    PermissionDenied,
    /// The outcome is unknown. Repeat the call with the same idempotency key, on any server.
    Unavailable,
    /// A stored object is missing or corrupt.
    DataLoss,
    /// Any other failure that a retry will not change, such as a refusal by the object store.
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// Names the cause and the value.
    pub message: String,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Converts the reply of a volume's owner, without loss.
    pub fn into_catalog_error(self) -> CatalogError {
        match self.code {
            ErrorCode::InvalidArgument => CatalogError::InvalidArgument(self.message),
            ErrorCode::NotFound => CatalogError::NotFound(self.message),
            ErrorCode::AlreadyExists => CatalogError::AlreadyExists(self.message),
            ErrorCode::InUse => CatalogError::InUse(self.message),
            ErrorCode::FailedPrecondition => CatalogError::FailedPrecondition(self.message),
            ErrorCode::LimitExceeded => CatalogError::LimitExceeded(self.message),
            ErrorCode::DataLoss => CatalogError::Damaged(self.message),
            ErrorCode::Unavailable => CatalogError::Unavailable(self.message),
            ErrorCode::Unauthenticated => CatalogError::Unauthenticated(self.message),
            ErrorCode::PermissionDenied => CatalogError::PermissionDenied(self.message),
            ErrorCode::Internal => CatalogError::Internal(self.message),
        }
    }

    pub fn is_retryable(&self) -> bool {
        self.code == ErrorCode::Unavailable
    }
}

impl<E: Into<CatalogError>> From<E> for ApiError {
    fn from(error: E) -> Self {
        let (code, message) = match error.into() {
            CatalogError::InvalidArgument(message) => (ErrorCode::InvalidArgument, message),
            CatalogError::NotFound(message) => (ErrorCode::NotFound, message),
            CatalogError::AlreadyExists(message) => (ErrorCode::AlreadyExists, message),
            CatalogError::InUse(message) => (ErrorCode::InUse, message),
            CatalogError::FailedPrecondition(message) => (ErrorCode::FailedPrecondition, message),
            CatalogError::LimitExceeded(message) => (ErrorCode::LimitExceeded, message),
            CatalogError::Damaged(message) => (ErrorCode::DataLoss, message),
            CatalogError::Unavailable(message) => (ErrorCode::Unavailable, message),
            CatalogError::Unauthenticated(message) => (ErrorCode::Unauthenticated, message),
            CatalogError::PermissionDenied(message) => (ErrorCode::PermissionDenied, message),
            CatalogError::Internal(message) => (ErrorCode::Internal, message),
        };
        Self { code, message }
    }
}

impl MutationError for ApiError {
    fn depends_on_state(&self) -> bool {
        self.clone().into_catalog_error().depends_on_state()
    }
}

#[cfg(test)]
mod tests {
    use super::ErrorCode::*;
    use super::*;

    #[test]
    fn conversion_through_a_catalog_error_keeps_the_code_and_the_message() {
        for code in [
            InvalidArgument,
            NotFound,
            AlreadyExists,
            InUse,
            FailedPrecondition,
            LimitExceeded,
            DataLoss,
            Unavailable,
            Unauthenticated,
            PermissionDenied,
            Internal,
        ] {
            let error = ApiError::new(code, "cause");
            assert_eq!(ApiError::from(error.clone().into_catalog_error()), error);
        }
    }
}
