//! The shared log: group commit for all volumes of one server, its lease, and its takeover.

mod cleanup;
mod closing;
mod config;
mod entry_copy;
pub mod events;
pub mod fence;
mod handle;
mod interface;
pub mod lease;
pub mod ownership;
mod pacer;
mod preparation;
mod progress;
mod quorums;
pub mod rebuild;
mod recent_entries;
mod reclamation;
mod record_collector;
mod recorded_end;
pub mod recovery;
mod renewal;
mod repetition;
pub mod replay;
pub mod replication;
mod retried_writes;
mod secondary;
mod set_copy;
mod start;
mod state;
mod store_writes;
mod trim_holds;
mod trimmed_ranges;
mod writer;

pub use self::config::LogConfig;
pub use self::handle::Log;
pub use self::interface::{
    BatchContent, EntrySink, InlineBlocks, LogBatch, RecordSource, WritePosition,
};
pub use self::progress::LogPositions;
pub use self::quorums::PEER_COUNT;
pub use self::retried_writes::retry_write;
pub use self::start::start_log;
pub use self::store_writes::repair_owned_record;

/// The steps of a takeover. Any number of servers may run them at once, and each may stop at any
/// point.
pub mod takeover {
    pub use crate::closing::replicated::{close_replicated_log, declare_server_lost};
    pub use crate::closing::tail::{
        CloseError, CopyCondition, MemberFailure, RecordReader, ReplicaCopy, ReplicaSealer,
    };
    pub use crate::closing::{
        SealingAttempt, close_log, close_own_log, get_lease_wait, revoke_log, start_sealing,
    };
    pub use crate::reclamation::{collect_log, find_dependents, reclaim_log};
    pub use crate::secondary::objects::collect_secondary_entries;
    pub use crate::state::read_log_state;
}

/// A server renews its lease this many times per lease duration.
pub const RENEWALS_PER_LEASE: u32 = 3;

/// A takeover waits this long if the log state, which holds the true duration, is damaged.
pub const MAX_LEASE_DURATION: std::time::Duration = std::time::Duration::from_secs(60);
