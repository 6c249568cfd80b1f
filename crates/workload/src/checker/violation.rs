use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViolationKind {
    #[error(
        "a read returned data that is overwritten, was never written, or changed in a snapshot"
    )]
    UnexpectedData,
    #[error("a read missed a write that it had to see")]
    StaleRead,
    #[error("a write reappeared after it was lost")]
    LostWriteReappeared,
    #[error("a flush succeeded over a lost write")]
    FlushOverLostWrite,
    #[error("a write succeeded on a token or attachment that had lost an earlier write")]
    WriteAfterLoss,
    #[error("a refused write was applied")]
    RefusedWriteApplied,
}

/// A broken promise. Times in `details` count the checker's events.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}: image {image}, bytes {range:?}: {details}")]
pub struct Violation {
    pub kind: ViolationKind,
    /// Volumes and snapshots are numbered together, from 0, in the order of their creation.
    pub image: u32,
    pub range: Range<u64>,
    pub details: String,
}
