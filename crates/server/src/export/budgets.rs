//! Bounds the memory of the requests that wait for the store, the log or the lease.

use bytes::Bytes;
use snapdisk_block::{Output, Query, QueryKind};
use snapdisk_format::{BLOCK_SIZE, VolumeId};
use snapdisk_nbd::MAX_PAYLOAD_BYTES;
use snapdisk_runtime::{FairBudget, FairPermit, TenantId};

/// The memory that a connection can use when others have exhausted the server's budgets.
pub(super) const OWN_BUDGET_BYTES: usize = 128 << 10;
/// The futures and the plan of a query that waits for the store.
const QUERY_OVERHEAD_BYTES: u32 = 24 << 10;
/// The task of any other request.
pub(crate) const REQUEST_OVERHEAD_BYTES: u32 = 4 << 10;
/// One request of each of 2,048 volumes.
const REQUEST_HEADROOM_BYTES: u32 = 8 << 20;
pub(super) const MAX_QUERY_BYTES: u32 = MAX_PAYLOAD_BYTES + QUERY_OVERHEAD_BYTES;
const BYTES_PER_MAP_ENTRY: u32 = 64;
/// A query of the block map proceeds in steps of at most 256 MiB.
const MAX_MAP_ENTRY_COUNT: u32 = 64 << 10;

pub(crate) fn create_request_budget(capacity_bytes: usize) -> FairBudget {
    FairBudget::with_headroom(capacity_bytes, REQUEST_HEADROOM_BYTES)
}

pub(super) fn estimate_query_memory(Query { kind, length, .. }: Query) -> u32 {
    let result_bytes = match kind {
        QueryKind::Read => length,
        QueryKind::DataRanges | QueryKind::Prefetch => {
            (length / BLOCK_SIZE as u32).min(MAX_MAP_ENTRY_COUNT) * BYTES_PER_MAP_ENTRY
        }
    };
    result_bytes.saturating_add(QUERY_OVERHEAD_BYTES)
}

/// Keeps the reservation of a read's data until the data is dropped.
pub(crate) struct ReservedData<P = FairPermit> {
    pub data: Bytes,
    pub _permit: P,
}

pub(super) fn attach_reservation(output: Output, permit: Option<impl Send + 'static>) -> Output {
    match (output, permit) {
        (Output::Data(data), Some(_permit)) => {
            Output::Data(Bytes::from_owner(ReservedData { data, _permit }))
        }
        (output, _) => output,
    }
}

impl<P> AsRef<[u8]> for ReservedData<P> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// The memory that belongs to one connection.
#[derive(Clone)]
pub(crate) struct ConnectionBudget(FairBudget);

impl ConnectionBudget {
    pub fn new() -> Self {
        Self(FairBudget::new(OWN_BUDGET_BYTES))
    }

    /// Takes `byte_count` from this budget or from the share of `volume` in `shared_budget`,
    /// whichever has it first. Under memory pressure it uses only `shared_budget`, since the sum of
    /// all connections' budgets is large. Cancel-safe.
    pub async fn reserve(
        &self,
        shared_budget: &FairBudget,
        volume: VolumeId,
        byte_count: u32,
    ) -> FairPermit {
        let tenant = TenantId(volume.0);
        let available = shared_budget.try_reserve(tenant, byte_count);
        let try_reserve_own = || match shared_budget.has_memory_pressure() {
            true => None,
            false => self.0.try_reserve(tenant, byte_count),
        };
        match available.or_else(try_reserve_own) {
            Some(permit) => permit,
            // Boxed, since the admission of every request contains this future.
            None => Box::pin(self.wait_for_memory(shared_budget, tenant, byte_count)).await,
        }
    }

    async fn wait_for_memory(
        &self,
        shared_budget: &FairBudget,
        tenant: TenantId,
        byte_count: u32,
    ) -> FairPermit {
        let may_use_own =
            byte_count as usize <= OWN_BUDGET_BYTES && !shared_budget.has_memory_pressure();
        tokio::select! {
            biased;
            permit = self.0.reserve(tenant, byte_count), if may_use_own => permit,
            permit = shared_budget.reserve(tenant, byte_count) => permit,
        }
    }
}
