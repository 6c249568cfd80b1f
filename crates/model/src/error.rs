//! Errors of operations on names, volumes and snapshots.

/// Each variant holds a message that names the cause and the value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub enum CatalogError {
    /// A parameter is malformed or out of range.
    InvalidArgument(String),
    /// The volume or snapshot does not exist.
    NotFound(String),
    /// The name is bound to another volume or snapshot.
    AlreadyExists(String),
    /// A client is connected or attached to the volume.
    InUse(String),
    /// The state of the volume forbids the operation.
    FailedPrecondition(String),
    /// A limit of count or size is reached.
    LimitExceeded(String),
    /// A stored object is missing or corrupt.
    Damaged(String),
    /// The outcome is unknown, and the operation can be repeated.
    Unavailable(String),
    /// The volume's owner does not accept the credential of this server.
    Unauthenticated(String),
    /// The volume's owner does not permit the operation to this server.
    PermissionDenied(String),
    /// Any other failure that a retry will not change.
    Internal(String),
}

/// The error of a mutating request, which may have causes outside the catalog.
pub trait MutationError: From<CatalogError> {
    /// Reports whether this is a refusal that the same request might not get at another time.
    fn depends_on_state(&self) -> bool;
}

impl MutationError for CatalogError {
    fn depends_on_state(&self) -> bool {
        matches!(
            self,
            Self::NotFound(_)
                | Self::AlreadyExists(_)
                | Self::InUse(_)
                | Self::FailedPrecondition(_)
                | Self::LimitExceeded(_)
        )
    }
}
