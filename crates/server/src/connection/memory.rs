//! The memory budgets that the connections of one server share.

use std::sync::Arc;

use snapdisk_cluster::Node;
use snapdisk_format::VolumeId;
use snapdisk_nbd::{Command, Request};
use snapdisk_runtime::FairBudget;

use super::config::ConnectionConfig;
use crate::export::{
    ConnectionBudget, ExportResources, REQUEST_BUDGET_BYTES, REQUEST_OVERHEAD_BYTES, Reservation,
};

pub(super) struct SharedBudgets {
    node: Arc<Node>,
    exports: Arc<ExportResources>,
    /// Separate from the budgets of `exports`, since two servers can forward to each other.
    forwarded_reads: FairBudget,
    /// Separate from `forwarded_reads`, since a write keeps its share while a read is resubmitted.
    forwarded_writes: FairBudget,
    /// For the requests without data that this server forwards.
    forwarded_requests: FairBudget,
}

impl SharedBudgets {
    pub fn new(node: Arc<Node>, exports: Arc<ExportResources>, config: &ConnectionConfig) -> Self {
        Self {
            node,
            exports,
            forwarded_reads: FairBudget::new(config.forwarding_budget_bytes),
            forwarded_writes: FairBudget::new(config.forwarding_budget_bytes),
            forwarded_requests: FairBudget::new(REQUEST_BUDGET_BYTES),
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
            _ => (&self.forwarded_requests, 0),
        };
        let byte_count = data_length.max(REQUEST_OVERHEAD_BYTES);
        Reservation::UntilReply(connection_budget.reserve(budget, volume, byte_count).await)
    }

    pub fn is_read_memory_contended(&self) -> bool {
        self.exports.is_read_budget_exhausted() || self.forwarded_reads.is_exhausted()
    }

    pub fn is_write_memory_contended(&self) -> bool {
        let engine = self.node.get_latest_engine().get_statistics();
        self.forwarded_writes.is_exhausted()
            || engine.write_buffer_used_bytes > engine.write_buffer_capacity_bytes / 2
    }
}
