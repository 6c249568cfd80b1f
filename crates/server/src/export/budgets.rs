//! Bounds the memory of the requests that wait for the store, the log or the lease.

use snapdisk_format::BLOCK_SIZE;
use snapdisk_runtime::ByteBudget;
use tokio::sync::OwnedSemaphorePermit;

/// The memory that a connection can use when others have exhausted the server's budgets.
const OWN_BUDGET_BYTES: usize = 128 << 10;
/// The futures and the plan of a query that waits for the store.
const QUERY_OVERHEAD_BYTES: u32 = 24 << 10;
/// The task of any other request.
pub(crate) const REQUEST_OVERHEAD_BYTES: u32 = 4 << 10;
/// The capacity of a server's budget for requests without data.
pub(crate) const REQUEST_BUDGET_BYTES: usize = 32 << 20;
const BYTES_PER_MAP_ENTRY: u32 = 64;
/// A query of the block map proceeds in steps of at most 256 MiB.
const MAX_MAP_ENTRY_COUNT: u32 = 64 << 10;

pub(super) fn estimate_read_memory(length: u32) -> u32 {
    length.saturating_add(QUERY_OVERHEAD_BYTES)
}

/// For a request that looks up `length` bytes in the block map, and returns no data.
pub(super) fn estimate_map_query_memory(length: u32) -> u32 {
    (length / BLOCK_SIZE as u32).min(MAX_MAP_ENTRY_COUNT) * BYTES_PER_MAP_ENTRY
        + QUERY_OVERHEAD_BYTES
}

/// The memory that belongs to one connection.
#[derive(Clone)]
pub(crate) struct ConnectionBudget(ByteBudget);

impl ConnectionBudget {
    pub fn new() -> Self {
        Self(ByteBudget::new(OWN_BUDGET_BYTES))
    }

    /// Takes `byte_count` from this budget or from `shared_budget`, whichever has it first.
    /// Cancel-safe.
    pub async fn reserve(
        &self,
        shared_budget: &ByteBudget,
        byte_count: u32,
    ) -> OwnedSemaphorePermit {
        let available = self.0.try_reserve(byte_count);
        if let Some(permit) = available.or_else(|| shared_budget.try_reserve(byte_count)) {
            return permit;
        }
        tokio::select! {
            biased;
            permit = self.0.reserve(byte_count), if byte_count as usize <= OWN_BUDGET_BYTES => permit,
            permit = shared_budget.reserve(byte_count) => permit,
        }
    }
}
