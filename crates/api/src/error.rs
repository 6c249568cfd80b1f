//! The error that every call returns.

use serde::{Deserialize, Serialize};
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

    /// Reports whether this is a refusal that the same request might not get at another time.
    pub fn depends_on_state(&self) -> bool {
        use ErrorCode::{AlreadyExists, FailedPrecondition, InUse, LimitExceeded, NotFound};
        matches!(self.code, NotFound | AlreadyExists | InUse | FailedPrecondition | LimitExceeded)
    }

    pub fn is_retryable(&self) -> bool {
        self.code == ErrorCode::Unavailable
    }
}
