//! Derives a server's budgets from its memory limit. See `journal/memory-limit.md`.
//!
//! The limit has three parts: the write buffer, the memory cache and the *working memory*. The last
//! holds all other budgets, the state of volumes and connections, and the allocator's free ranges.

use crate::config::{DEFAULT_MEMORY_LIMIT_BYTES, ServerConfig};

const MIB: usize = 1 << 20;
/// By default, the write buffer and the memory cache each have this fraction of the limit.
const DEFAULT_PART_DIVISOR: u64 = 8;
/// With this much working memory, each budget has its default capacity.
const FULL_WORKING_BYTES: u64 = DEFAULT_MEMORY_LIMIT_BYTES / 4 * 3;
const MIN_WORKING_BYTES: u64 = FULL_WORKING_BYTES / 4;
/// No budget covers a record of 32 MiB in each stream to and from the replicas, or in its reload
/// after a store outage. So a server with replicas needs this much further working memory.
const REPLICA_BYTES: u64 = 192 << 20;
/// The allocator's overhead grows with the other parts, so the working memory is at least this
/// fraction of their sum.
const MIN_WORKING_DIVISOR: u64 = 3;
/// The tasks and buffers of a stalled connection under memory pressure.
const CONNECTION_BYTES: u64 = 96 << 10;

/// `None` selects the value that follows from the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryOptions {
    pub limit_bytes: Option<u64>,
    pub write_buffer_bytes: Option<u64>,
    pub memory_cache_bytes: Option<u64>,
    pub max_connection_count: Option<usize>,
    pub has_replicas: bool,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "--memory-limit is {limit_mib} MiB, but --write-buffer {write_buffer_mib}MiB, --memory-cache \
     {memory_cache_mib}MiB and --max-connections {connection_count} need {required_mib} MiB with \
     the server's other budgets{replica_note}; raise the limit, or omit those options"
)]
pub struct MemoryLimitError {
    limit_mib: u64,
    write_buffer_mib: u64,
    memory_cache_mib: u64,
    connection_count: usize,
    required_mib: u64,
    replica_note: &'static str,
}

/// Returns each budget of the working memory, with the least value that isolates its volumes.
fn list_budgets(config: &mut ServerConfig) -> Vec<(&mut usize, usize)> {
    let ServerConfig { connections, engine, object_cache, maintenance, backup, .. } = config;
    vec![
        (&mut connections.max_connection_count, 0),
        (&mut connections.read_budget_bytes, 48 * MIB),
        (&mut connections.forwarding_budget_bytes, 0),
        (&mut connections.request_budget_bytes, 0),
        (&mut connections.call_budget_bytes, 0),
        (&mut connections.unmeasured_call_count, 0),
        (&mut connections.response_budget_bytes, 0),
        (&mut connections.max_listing_count, 0),
        (&mut engine.max_log_entries_in_flight, 8),
        (&mut object_cache.segment_budget_bytes, 56 * MIB),
        (&mut object_cache.demand_fetch_budget_bytes, 0),
        (&mut object_cache.background_fetch_budget_bytes, 0),
        (&mut maintenance.compaction.list_budget_bytes, 0),
        (&mut backup.transfer_budget_bytes, 0),
        (&mut backup.max_listed_block_count, 0),
    ]
}

impl ServerConfig {
    /// Scales the default budgets, so call it at most once.
    pub fn apply_memory_options(&mut self, options: MemoryOptions) -> Result<(), MemoryLimitError> {
        let base_bytes = options.limit_bytes.unwrap_or(DEFAULT_MEMORY_LIMIT_BYTES);
        let part_bytes = base_bytes / DEFAULT_PART_DIVISOR;
        // The other budgets stop growing at the default limit, so the cache gets most of the excess.
        let excess_bytes = base_bytes.saturating_sub(DEFAULT_MEMORY_LIMIT_BYTES);
        let write_buffer_bytes = options.write_buffer_bytes.unwrap_or(part_bytes);
        let memory_cache_bytes =
            options.memory_cache_bytes.unwrap_or(part_bytes + excess_bytes / 8 * 3);
        let fixed_bytes = write_buffer_bytes + memory_cache_bytes;
        let connection_bytes = options.max_connection_count.unwrap_or(0) as u64 * CONNECTION_BYTES;
        // The connections may use a quarter of the working memory, and the overhead another.
        let min_working_bytes = (fixed_bytes / MIN_WORKING_DIVISOR).max(4 * connection_bytes);
        let limit_bytes =
            options.limit_bytes.unwrap_or(fixed_bytes + min_working_bytes.max(FULL_WORKING_BYTES));
        let working_bytes = limit_bytes.saturating_sub(fixed_bytes);
        let scale = |value: u64| value * working_bytes.min(FULL_WORKING_BYTES) / FULL_WORKING_BYTES;
        for (value, min_value) in list_budgets(self) {
            *value = (scale(*value as u64) as usize).max(min_value);
        }
        self.engine.dirty_block_budget = scale(self.engine.dirty_block_budget);
        self.engine.write_buffer_bytes = write_buffer_bytes;
        self.object_cache.memory_cache_bytes = memory_cache_bytes;
        self.memory_limit_bytes = limit_bytes;
        let connection_count = &mut self.connections.max_connection_count;
        *connection_count = options.max_connection_count.unwrap_or(*connection_count);
        let replica_bytes = if options.has_replicas { REPLICA_BYTES } else { 0 };
        let required_bytes = fixed_bytes + min_working_bytes.max(MIN_WORKING_BYTES + replica_bytes);
        if limit_bytes < required_bytes {
            return Err(MemoryLimitError {
                limit_mib: limit_bytes >> 20,
                write_buffer_mib: write_buffer_bytes >> 20,
                memory_cache_mib: memory_cache_bytes >> 20,
                connection_count: *connection_count,
                required_mib: required_bytes.div_ceil(1 << 20),
                replica_note: if options.has_replicas { " and --replica-dir" } else { "" },
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_config(options: MemoryOptions) -> Result<ServerConfig, MemoryLimitError> {
        let mut config = ServerConfig::new("a", "a:1");
        config.apply_memory_options(options).map(|()| config)
    }

    #[test]
    fn default_options_select_the_default_budgets() {
        let config = create_config(MemoryOptions::default()).unwrap();
        assert_eq!(format!("{config:?}"), format!("{:?}", ServerConfig::new("a", "a:1")));
    }

    #[test]
    fn every_limit_alone_is_valid() {
        for limit_mib in [512, 513, 1000, 2047, 2049, 16 << 10, 4 << 20] {
            let options =
                MemoryOptions { limit_bytes: Some(limit_mib << 20), ..Default::default() };
            let mut config = create_config(options).unwrap();
            assert!(list_budgets(&mut config).iter().all(|(value, _)| **value >= 8));
        }
    }

    #[test]
    fn server_with_replicas_needs_768_mib() {
        let results = [512, 767, 768].map(|limit_mib: u64| {
            let limit_bytes = Some(limit_mib << 20);
            create_config(MemoryOptions { limit_bytes, has_replicas: true, ..Default::default() })
        });
        assert_eq!(results.map(|result| result.is_ok()), [false, false, true]);
    }

    #[test]
    fn large_parts_raise_the_default_limit_and_contradict_a_smaller_one() {
        let options = MemoryOptions { memory_cache_bytes: Some(4 << 30), ..Default::default() };
        assert_eq!(create_config(options).unwrap().memory_limit_bytes, (4096 + 256 + 1536) << 20);
        let error = create_config(MemoryOptions { limit_bytes: Some(4 << 30), ..options });
        assert_eq!(error.unwrap_err().required_mib, (4096 + 512) / 3 * 4);
    }
}
