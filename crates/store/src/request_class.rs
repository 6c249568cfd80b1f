//! Separate concurrency limits for each kind of request, so that lease renewals and log entries
//! never wait for a connection behind bulk transfers or background work.

use snapdisk_format::ObjectId;
use snapdisk_format::keys::{get_original_key, parse_object_key};

use crate::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    LogStateWrite,
    LogEntryWrite,
    SegmentWrite,
    MetadataWrite,
    DataRead,
    /// A data read from a background thread, which can stall while it holds its permit.
    BackgroundDataRead,
    MetadataRead,
    List,
    Delete,
}

impl RequestClass {
    pub(crate) const ALL: [Self; 9] = [
        Self::LogStateWrite,
        Self::LogEntryWrite,
        Self::SegmentWrite,
        Self::MetadataWrite,
        Self::DataRead,
        Self::BackgroundDataRead,
        Self::MetadataRead,
        Self::List,
        Self::Delete,
    ];

    pub(crate) fn classify_put(key: &str) -> Self {
        match parse_object_key(get_original_key(key)) {
            Some(ObjectId::LogEntry { .. }) => Self::LogEntryWrite,
            Some(ObjectId::Segment(_)) => Self::SegmentWrite,
            None if key.starts_with("logs/") => Self::LogStateWrite,
            None => Self::MetadataWrite,
        }
    }

    pub(crate) fn classify_get(key: &str, is_background_thread: bool) -> Self {
        match parse_object_key(get_original_key(key)) {
            Some(_) if is_background_thread => Self::BackgroundDataRead,
            Some(_) => Self::DataRead,
            None => Self::MetadataRead,
        }
    }

    pub(crate) fn get_operation(self) -> Operation {
        match self {
            Self::LogStateWrite
            | Self::LogEntryWrite
            | Self::SegmentWrite
            | Self::MetadataWrite => Operation::Put,
            Self::DataRead | Self::BackgroundDataRead | Self::MetadataRead => Operation::Get,
            Self::List => Operation::List,
            Self::Delete => Operation::Delete,
        }
    }

    /// Returns whether the class keeps its limit on a congested shard. Commits wait for these
    /// requests, and their number is small and bounded by the log's own pacing.
    pub(crate) fn has_priority(self) -> bool {
        matches!(self, Self::LogStateWrite | Self::LogEntryWrite)
    }

    /// Returns how many requests may be in flight. Their hedges use further connections.
    pub(crate) fn get_concurrency_limit(self) -> usize {
        match self {
            Self::LogStateWrite | Self::LogEntryWrite | Self::Delete => 64,
            Self::SegmentWrite | Self::List => 128,
            Self::MetadataWrite | Self::MetadataRead => 256,
            // Above the 720 that the object cache's budgets admit, since only their queues are fair.
            Self::DataRead | Self::BackgroundDataRead => 768,
        }
    }
}
