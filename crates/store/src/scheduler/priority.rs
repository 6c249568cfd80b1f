//! The priorities of requests, and the limits of each on one shard.

use crate::request_class::RequestClass;

/// A long tail or sporadic errors stay far below this share of failed or slow attempts.
pub(super) const CONGESTED_SHARE: f64 = 0.3;

/// In descending order. Each priority has its own queue, so no request waits for a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// PUTs of log states.
    Lease,
    /// PUTs of log entries.
    Commit,
    /// Requests for records, and all LISTs and DELETEs.
    Metadata,
    /// GETs of a checkpoint for which writes or an API call wait. A background thread can stall
    /// while it holds a permit, so it must not use the queue of clients' reads.
    CheckpointRead,
    /// GETs of blocks and map pages for a client.
    ClientRead,
    /// PUTs of segments for which a client or an API call waits.
    BulkWrite,
    /// PUTs of log entries whose records have waited on the replicas during an outage.
    Backlog,
    /// The segment requests of periodic checkpoints, and the reads of maintenance jobs.
    Background,
}

/// The range of a priority's limit on requests in flight. Their hedges use further connections.
pub(super) struct LimitRange {
    pub max: f64,
    /// Applies on a shard that is slow or unreliable, where a lower limit might not help.
    pub min: f64,
    /// Applies while the shard throttles requests, or a backlog forms a queue.
    pub overload_min: f64,
}

impl Priority {
    pub(super) const ALL: [Self; 8] = [
        Self::Lease,
        Self::Commit,
        Self::Metadata,
        Self::CheckpointRead,
        Self::ClientRead,
        Self::BulkWrite,
        Self::Backlog,
        Self::Background,
    ];

    /// The larger minimums are divided among the shards.
    pub(super) fn get_limit_range(self, shard_count: usize) -> LimitRange {
        let divide = |count: usize| (count / shard_count).max(2) as f64;
        // The maximums of reads exceed the 720 GETs that the object cache's budgets admit, since
        // only the queues of those budgets are fair between volumes.
        let (max, min, overload_min) = match self {
            Self::Lease => (64.0, 64.0, 64.0),
            Self::Commit => (64.0, 4.0, 4.0),
            Self::Metadata => (512.0, divide(32), divide(32)),
            Self::CheckpointRead => (768.0, divide(16), 4.0),
            Self::ClientRead => (768.0, divide(48), 0.5),
            Self::BulkWrite => (128.0, 1.0, 1.0),
            Self::Backlog => (64.0, 2.0, 0.5),
            Self::Background => (768.0, 2.0, 0.125),
        };
        LimitRange { max, min, overload_min: overload_min.min(min) }
    }

    /// Returns the share of failed or slow attempts on a shard above which this priority yields.
    pub(super) fn get_max_failure_share(self) -> f64 {
        match self {
            // A renewal's hedges protect the lease on a congested shard.
            Self::Lease => 1.0,
            _ => CONGESTED_SHARE,
        }
    }

    /// Returns the share of throttled attempts on a shard above which this priority yields. All
    /// servers observe a similar share, so one server's background work also yields to the commits
    /// and reads of the others.
    pub(super) fn get_max_throttled_share(self) -> f64 {
        match self {
            Self::Backlog | Self::Background => 0.05,
            _ => self.get_max_failure_share(),
        }
    }
}

impl RequestClass {
    /// Returns the priority of a request whose view of the store does not lower it.
    pub(crate) fn get_priority(self) -> Priority {
        match self {
            Self::LogStateWrite => Priority::Lease,
            Self::LogEntryWrite => Priority::Commit,
            Self::MetadataWrite | Self::MetadataRead | Self::List | Self::Delete => {
                Priority::Metadata
            }
            Self::DataRead => Priority::ClientRead,
            Self::SegmentWrite => Priority::BulkWrite,
            Self::BackgroundDataRead => Priority::CheckpointRead,
        }
    }
}
