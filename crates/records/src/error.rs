//! Errors of the object store's content.

use snapdisk_format::manifest::InvariantViolation;
use snapdisk_format::{DecodeError, FORMAT_VERSION};
use snapdisk_model::CatalogError;
use snapdisk_store::{RequestError, StoreError};

/// An object could not be read or written. Transient faults are retried and never appear here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    #[error("object {key} does not exist")]
    Missing { key: String },
    #[error("object {key} is damaged: {cause}")]
    Corrupt { key: String, cause: DecodeError },
    /// The object is intact, so the rules that recover from damage must not apply to it.
    #[error(
        "object {key} has format version {version}, but this release reads only versions up to \
         {FORMAT_VERSION}; upgrade snapdisk"
    )]
    NewerFormat { key: String, version: u16 },
    /// The commit was not sent. A retry of each of its requests gets that request's own outcome.
    #[error("a commit repeats the request that object {key} records")]
    RepeatedRequest { key: String },
    /// The commit was not sent. The cause is a bug, or a stored manifest that no server has written.
    #[error("a change of object {key} is invalid: {cause}")]
    InvalidCommit { key: String, cause: InvariantViolation },
    #[error("the store has not served object {key} within {timeout:?}")]
    TimedOut { key: String, timeout: std::time::Duration },
    #[error("object {key} has been replaced since it was read")]
    Superseded { key: String },
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ObjectError {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing { .. } | Self::Corrupt { .. })
    }

    /// Reports whether the object reads as corrupt, but may be intact in the store.
    pub fn is_unproven_damage(&self) -> bool {
        matches!(self, Self::Corrupt { cause: DecodeError::Unproven(_), .. })
    }

    pub fn from_decode_error(key: String, cause: DecodeError) -> Self {
        match cause {
            DecodeError::UnsupportedVersion(version) => Self::NewerFormat { key, version },
            cause => Self::Corrupt { key, cause },
        }
    }
}

impl From<ObjectError> for CatalogError {
    fn from(error: ObjectError) -> Self {
        match error {
            ObjectError::Missing { .. } | ObjectError::Corrupt { .. } => {
                Self::Damaged(error.to_string())
            }
            ObjectError::NewerFormat { .. } => Self::FailedPrecondition(error.to_string()),
            ObjectError::InvalidCommit { .. } => Self::Internal(error.to_string()),
            ObjectError::RepeatedRequest { .. }
            | ObjectError::TimedOut { .. }
            | ObjectError::Superseded { .. }
            | ObjectError::Store(_) => Self::Unavailable(error.to_string()),
        }
    }
}

pub(crate) fn create_unproven_damage_error(key: &str) -> StoreError {
    let cause = "the body is damaged, but the ETag is not its digest, so the stored object may \
                 be intact; if every client of the store reads it as damaged, restore or delete it";
    let cause = RequestError::InvalidResponse(cause.to_owned());
    StoreError { operation: "GET", key: key.to_owned(), cause }
}
