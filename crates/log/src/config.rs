//! Settings of a log that this process writes.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct LogConfig {
    pub lease_duration: Duration,
    /// The average time between the entries of a busy log.
    pub entry_interval: Duration,
    /// Fewer are in flight if they have more bytes than this many entries of `entry_bytes`.
    pub max_entries_in_flight: usize,
    /// An entry takes the batches of no further source once its payloads have reached this size.
    pub entry_bytes: u64,
    /// Entries whose number is a multiple of this carry an index.
    pub index_interval: u64,
    /// The time between deletions of trimmed entries.
    pub cleanup_interval: Duration,
    pub is_compression_enabled: bool,
}

impl LogConfig {
    /// No commit waits for a replicated log's entries, so they are twice as large, which saves PUTs.
    /// Half as many are in flight, so they need the same memory.
    pub(crate) fn create_replicated_config(&self) -> Self {
        Self {
            entry_bytes: self.entry_bytes * 2,
            max_entries_in_flight: self.max_entries_in_flight.div_ceil(2),
            ..self.clone()
        }
    }
}
