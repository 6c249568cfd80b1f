//! Plain NBD connections: from clients, and from other servers that forward their clients.
//!
//! A [`dispatcher`] reads a connection's requests and submits them, in that order, to a backend:
//! a session on this server, a link to the volume's owner, or a snapshot. When the volume moves,
//! the backend hands back the requests that it did not execute, and the dispatcher resubmits them
//! to the next one.

mod backend;
mod closure;
mod confirmation;
mod dispatcher;
mod export;
mod export_name;
mod in_flight;
mod link;
mod local;
mod overlap_filter;
mod registration;
mod remote;
pub(crate) mod request_memory;
mod snapshot;
mod socket_monitor;
mod write_guard;
mod write_history;

use std::sync::Arc;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_engine::volume::VolumeError;
use snapdisk_nbd::{ClientError, Request, TransportError};
use snapdisk_protocol::CallError;
use snapdisk_protocol::gateway::MAX_DATA_RANGES_QUERY_BYTES;
use snapdisk_runtime::{ByteBudget, Runtime, TimeoutError, Watch};
use snapdisk_store::Store;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::admission::CallAdmission;
use crate::peer::OwnerLoss;
use crate::{ConnectionConfig, Server};
pub(crate) use backend::{Origin, Reservation};
pub(crate) use confirmation::ConfirmConnection;
use confirmation::ForwardedClients;
pub(crate) use in_flight::MAX_INLINE_READ_BYTES;
pub(crate) use link::LinkRequest;
use registration::Registrations;
use socket_monitor::PauseClock;
pub(crate) use socket_monitor::SocketMonitor;
pub(crate) use write_history::HistorySummary;
use write_history::WriteHistories;

/// The clock rates of two servers differ by at most one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 20;

const REQUEST_BUDGET_BYTES: usize = 32 << 20;

/// The reason to close a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("the client {0}")]
    Timeout(#[from] TimeoutError),
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("the link to the volume's owner failed: {0}")]
    Link(#[from] ClientError),
    #[error(transparent)]
    OwnerLost(#[from] OwnerLoss),
    #[error("cannot follow the volume to its next owner: {0}")]
    Reopen(#[from] ApiError),
}

/// Returns the part of a BLOCK_STATUS request that its reply covers, which bounds the memory of the
/// extents. The specification allows a shorter reply. A range past the end stays, to be refused.
fn shorten_status_request(request: Request, size_bytes: u64) -> Request {
    if request.offset + u64::from(request.length) > size_bytes {
        return request;
    }
    Request { length: request.length.min(MAX_DATA_RANGES_QUERY_BYTES), ..request }
}

/// What the connections of one server share.
pub(crate) struct ConnectionState {
    pub histories: WriteHistories,
    forwarded_clients: ForwardedClients,
    registrations: Registrations,
    clock: PauseClock,
    slots: Arc<Semaphore>,
    /// The connections from forwarders.
    link_count: Watch<usize>,
    /// Apart from the budgets of local requests, since two servers can forward to each other.
    forwarded_read_budget: ByteBudget,
    /// Apart from that of reads, since a write keeps its share while a read is resubmitted.
    forwarded_write_budget: ByteBudget,
    /// For the requests without data that this server forwards.
    forwarded_request_budget: ByteBudget,
    /// For flushes and writes of zeros, which must not wait behind reads.
    pub request_budget: ByteBudget,
    /// For handshakes and the calls of gateways, which must not wait behind API calls.
    pub admission: CallAdmission,
}

impl ConnectionState {
    pub fn new(runtime: &Runtime, store: &Store, config: &ConnectionConfig) -> Self {
        Self {
            forwarded_request_budget: ByteBudget::new(REQUEST_BUDGET_BYTES),
            request_budget: ByteBudget::new(REQUEST_BUDGET_BYTES),
            admission: CallAdmission::new(store.clone()),
            histories: WriteHistories::new(runtime.clone()),
            forwarded_clients: ForwardedClients::default(),
            registrations: Registrations::default(),
            clock: PauseClock::start(runtime, config.stall_limit),
            slots: Arc::new(Semaphore::new(config.max_connection_count)),
            link_count: Watch::default(),
            forwarded_read_budget: ByteBudget::new(config.forwarding_budget_bytes),
            forwarded_write_budget: ByteBudget::new(config.forwarding_budget_bytes),
        }
    }
}

impl Server {
    /// Counts a connection toward the server's limit until the result is dropped.
    pub(crate) fn reserve_connection(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        self.connections.slots.clone().try_acquire_owned().map_err(|_| {
            self.runtime.count_event("connection_refused");
            let limit = self.config.connections.max_connection_count;
            let message =
                format!("server {} has its limit of {limit} connections", self.config.name);
            ApiError::new(ErrorCode::LimitExceeded, message)
        })
    }

    pub(crate) fn get_connection_count(&self) -> usize {
        self.config.connections.max_connection_count - self.connections.slots.available_permits()
    }

    fn is_write_memory_scarce(&self) -> bool {
        let engine = self.get_latest_engine().get_statistics();
        self.connections.forwarded_write_budget.is_exhausted()
            || engine.write_buffer_used_bytes > engine.write_buffer_capacity_bytes / 2
    }

    pub(crate) async fn wait_for_forwarders(&self) {
        self.connections.link_count.wait_until(|count| *count == 0).await;
    }
}
