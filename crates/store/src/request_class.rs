//! The kinds of requests, each with its own latency estimate and default priority.

use snapdisk_format::ObjectId;
use snapdisk_format::keys::parse_object_or_copy_key;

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
        match parse_object_or_copy_key(key) {
            Some(ObjectId::LogEntry { .. }) => Self::LogEntryWrite,
            Some(ObjectId::Segment(_)) => Self::SegmentWrite,
            None if key.starts_with("logs/") => Self::LogStateWrite,
            None => Self::MetadataWrite,
        }
    }

    pub(crate) fn classify_get(key: &str, is_background_thread: bool) -> Self {
        match parse_object_or_copy_key(key) {
            Some(_) if is_background_thread => Self::BackgroundDataRead,
            Some(_) => Self::DataRead,
            None => Self::MetadataRead,
        }
    }

    pub(crate) fn is_data_transfer(self) -> bool {
        matches!(self, Self::SegmentWrite | Self::DataRead | Self::BackgroundDataRead)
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
}
