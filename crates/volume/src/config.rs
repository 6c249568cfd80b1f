//! Settings of the write path and of ownership.

use std::time::Duration;

use snapdisk_log::LogConfig;

/// How a flush of a `store` volume becomes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommitMode {
    /// One entry of the server's log commits the flushes of all its volumes.
    SharedLog,
    /// Each flush is a checkpoint. Data is uploaded once instead of twice, but a flush takes two
    /// round trips and two PUTs of its own. Use it only for volumes that rarely flush, or as the
    /// reference of a benchmark: see `journal/shared-log.md`.
    CheckpointPerFlush,
}

/// What proves that this server still owns a volume when it replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ConfirmationMode {
    /// The peer set. If all of its members stay silent, some takeovers wait for an operator.
    Peers,
    /// The store, or a replica set. No takeover waits for a peer set, but a cached read of a `store`
    /// volume takes a round trip to the store. Use it where all servers can be replaced at once,
    /// without their directories: see `journal/peer-confirmations.md`.
    Store,
}

#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub commit_mode: CommitMode,
    /// Covers each payload from before it is read off its socket until it is in the store.
    pub write_buffer_bytes: u64,
    /// The average time between the log entries of a busy server. A flush waits at most a fifth
    /// longer than this for the next entry.
    pub log_entry_interval: Duration,
    pub max_log_entries_in_flight: usize,
    /// An entry takes no further batch once its payloads have reached this size.
    pub log_entry_bytes: u64,
    pub log_index_interval: u64,
    /// The time between deletions of trimmed log entries.
    pub log_cleanup_interval: Duration,
    /// A larger batch is uploaded as a segment, and the log carries only its layout.
    pub max_inline_batch_bytes: u64,
    /// Up to this size, a batch that a client's flush awaits may still use the log, within a budget
    /// of the server. A replica set takes four times as much. Zero disables that.
    pub large_commit_bytes: u64,
    /// A batch of this size is uploaded without waiting for a flush.
    pub bulk_batch_bytes: u64,
    /// The delay after which a write is made durable without a flush.
    pub write_back_delay: Duration,
    /// The age of a volume's oldest write at which a checkpoint starts.
    pub checkpoint_interval: Duration,
    /// A checkpoint starts once a volume has this many bytes in the log.
    pub checkpoint_logged_bytes: u64,
    /// The written blocks that await a checkpoint, shared equally by the volumes. It bounds the
    /// memory of their index, about 100 bytes for each scattered block.
    pub dirty_block_budget: u64,
    pub lease_duration: Duration,
    /// The least time between two writes of one key, if the store has such a limit.
    pub key_write_interval: Option<Duration>,
    pub confirmation: ConfirmationMode,
    /// An attachment expires once its gateway has been absent for this long.
    pub attachment_timeout: Duration,
    /// The entries of a volume's list of snapshots at which users' requests for more are refused.
    pub max_snapshot_count: usize,
}

impl EngineConfig {
    pub(crate) fn create_log_config(&self, is_compression_enabled: bool) -> LogConfig {
        LogConfig {
            lease_duration: self.lease_duration,
            entry_interval: self.log_entry_interval,
            max_entries_in_flight: self.max_log_entries_in_flight,
            entry_bytes: self.log_entry_bytes,
            index_interval: self.log_index_interval,
            cleanup_interval: self.log_cleanup_interval,
            is_compression_enabled,
        }
    }
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            commit_mode: CommitMode::SharedLog,
            write_buffer_bytes: 256 << 20,
            log_entry_interval: Duration::from_millis(23),
            max_log_entries_in_flight: 16,
            log_entry_bytes: 4 << 20,
            log_index_interval: 32,
            log_cleanup_interval: Duration::from_secs(10),
            max_inline_batch_bytes: 1 << 20,
            large_commit_bytes: 5 << 20,
            bulk_batch_bytes: 8 << 20,
            write_back_delay: Duration::from_millis(250),
            checkpoint_interval: Duration::from_secs(30),
            checkpoint_logged_bytes: 64 << 20,
            dirty_block_budget: 1 << 20,
            lease_duration: Duration::from_millis(1500),
            key_write_interval: None,
            confirmation: ConfirmationMode::Peers,
            attachment_timeout: Duration::from_secs(600),
            max_snapshot_count: snapdisk_catalog::MAX_SNAPSHOT_COUNT,
        }
    }
}
