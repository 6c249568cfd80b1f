//! The memory budgets that the connections of one server share.

use std::sync::Arc;

use snapdisk_block::MAX_DATA_RANGES_QUERY_BYTES;
use snapdisk_cluster::Node;
use snapdisk_format::{BLOCK_SIZE, VolumeId};
use snapdisk_nbd::{Command, MAX_PAYLOAD_BYTES, Request};
use snapdisk_runtime::FairBudget;

use super::config::ConnectionConfig;
use crate::export::{
    ConnectionBudget, ExportResources, REQUEST_OVERHEAD_BYTES, Reservation, create_request_budget,
};

/// An extent of a BLOCK_STATUS reply, decoded and encoded. Each block can have its own.
const BYTES_PER_EXTENT: u32 = 16;

pub(super) struct SharedBudgets {
    node: Arc<Node>,
    exports: Arc<ExportResources>,
    /// Separate from the budgets of `exports`, since two servers can forward to each other.
    pub forwarded_reads: FairBudget,
    /// Separate from `forwarded_reads`, since a write keeps its share while a read is resubmitted.
    forwarded_writes: FairBudget,
    /// For the requests without data that this server forwards.
    forwarded_requests: FairBudget,
}

impl SharedBudgets {
    pub fn new(node: Arc<Node>, exports: Arc<ExportResources>, config: &ConnectionConfig) -> Self {
        let create_data_budget =
            || FairBudget::with_headroom(config.forwarding_budget_bytes, MAX_PAYLOAD_BYTES);
        Self {
            node,
            exports,
            forwarded_reads: create_data_budget(),
            forwarded_writes: create_data_budget(),
            forwarded_requests: create_request_budget(config.request_budget_bytes),
        }
    }

    /// Reserves the memory to forward `request`. Cancel-safe.
    pub async fn reserve_forwarding_memory(
        &self,
        connection_budget: &ConnectionBudget,
        volume: VolumeId,
        request: &Request,
    ) -> Reservation {
        let (budget, data_length) = match request.command {
            Command::Write => (&self.forwarded_writes, request.length),
            Command::Read => (&self.forwarded_reads, request.length),
            Command::BlockStatus => {
                let block_count =
                    request.length.min(MAX_DATA_RANGES_QUERY_BYTES) / BLOCK_SIZE as u32;
                (&self.forwarded_reads, block_count * BYTES_PER_EXTENT)
            }
            _ => (&self.forwarded_requests, 0),
        };
        let byte_count = data_length.max(REQUEST_OVERHEAD_BYTES);
        Reservation::UntilReply(connection_budget.reserve(budget, volume, byte_count).await)
    }

    pub fn list_forwarding_budgets(&self) -> [&FairBudget; 3] {
        [&self.forwarded_reads, &self.forwarded_writes, &self.forwarded_requests]
    }

    pub fn is_read_memory_contended(&self) -> bool {
        self.exports.is_read_budget_exhausted() || self.forwarded_reads.is_exhausted()
    }

    pub fn is_write_memory_contended(&self) -> bool {
        let engine = self.node.get_latest_engine().get_statistics();
        self.forwarded_writes.is_exhausted()
            || self.forwarded_writes.has_memory_pressure()
            || engine.write_buffer_used_bytes > engine.write_buffer_capacity_bytes / 2
    }
}
