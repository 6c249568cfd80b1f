//! Errors of the object store's content.

use snapdisk_format::DecodeError;
use snapdisk_store::StoreError;

/// An object could not be read or written. Transient faults are retried and never appear here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    #[error("object {key} does not exist")]
    Missing { key: String },
    #[error("object {key} is damaged: {cause}")]
    Corrupt { key: String, cause: DecodeError },
    #[error(transparent)]
    Store(#[from] StoreError),
}
