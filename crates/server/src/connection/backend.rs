//! Where a connection's requests are executed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_engine::BufferPermit;
use snapdisk_engine::records::Versioned;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{ExportToken, VolumeId};
use snapdisk_nbd::{Command, Request};
use snapdisk_runtime::ByteBudget;
use tokio::sync::OwnedSemaphorePermit;

use super::in_flight::{BackendEnd, InFlight, PendingRequest};
use super::local::LocalBackend;
use super::remote::RemoteBackend;
use super::request_memory::{
    ConnectionBudget, REQUEST_OVERHEAD_BYTES, estimate_map_query_memory, estimate_read_memory,
};
use super::snapshot::SnapshotBackend;
use super::write_history::ConnectionId;
use super::{ConnectionError, SocketMonitor};
use crate::Server;
use crate::cluster::Placement;
use crate::routing::{IfOwnerless, Routed, VolumeLocation};

/// What a connection presents to each owner of its volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub(super) volume: VolumeId,
    /// Absent only while a connection to the bare name opens its first backend.
    pub(super) token: Option<ExportToken>,
    pub(super) connection: ConnectionId,
    pub(super) has_written: bool,
}

/// The volume, as of the time when a backend was opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct VolumeView {
    pub token: ExportToken,
    pub size_bytes: u64,
    pub is_attached: bool,
}

/// What a backend knows of the socket that its requests come from.
#[derive(Clone)]
pub(crate) struct Origin {
    pub monitor: SocketMonitor,
    /// DISC has been read, so the client does not reconnect.
    pub(super) has_disconnected: Arc<AtomicBool>,
    own_budget: ConnectionBudget,
}

impl Origin {
    pub fn new(monitor: SocketMonitor) -> Self {
        Self { monitor, has_disconnected: Arc::default(), own_budget: ConnectionBudget::new() }
    }

    pub async fn reserve_bytes(&self, shared_budget: &ByteBudget, byte_count: u32) -> Reservation {
        Reservation::UntilReply(self.own_budget.reserve(shared_budget, byte_count).await)
    }

    /// Reserves the memory of a request without a payload that `server` executes itself.
    pub(super) async fn reserve_request(&self, server: &Server, request: &Request) -> Reservation {
        let (budget, byte_count) = match request.command {
            Command::Read => (&server.read_budget, estimate_read_memory(request.length)),
            Command::BlockStatus | Command::Cache => {
                (&server.read_budget, estimate_map_query_memory(request.length))
            }
            _ => (&server.connections.request_budget, REQUEST_OVERHEAD_BYTES),
        };
        self.reserve_bytes(budget, byte_count).await
    }
}

/// The memory of one request.
pub(crate) enum Reservation {
    None,
    UntilReply(OwnedSemaphorePermit),
    WriteBuffer(BufferPermit),
}

pub(super) enum Backend {
    Local(LocalBackend),
    Remote(RemoteBackend),
    Snapshot(SnapshotBackend),
}

impl Backend {
    /// Waits until the request fits into memory, before its payload is read. Cancel-safe.
    pub async fn reserve(&self, request: &Request) -> Result<Reservation, BackendEnd> {
        match self {
            Self::Local(backend) => backend.reserve(request).await,
            Self::Remote(backend) => Ok(backend.reserve(request).await),
            Self::Snapshot(backend) => Ok(backend.reserve(request).await),
        }
    }

    /// Returns once the request has its position in the volume's order. It hands back a write whose
    /// peer has closed, unless DISC is known to precede that close.
    pub async fn submit(
        &self,
        in_flight: &InFlight,
        mut pending: PendingRequest,
        reservation: Reservation,
    ) -> Option<PendingRequest> {
        let buffer_permit = match reservation {
            Reservation::None => None,
            Reservation::UntilReply(permit) => {
                pending.slot.set_guard(permit);
                None
            }
            Reservation::WriteBuffer(permit) => Some(permit),
        };
        match self {
            Self::Local(backend) => backend.submit(in_flight, pending, buffer_permit).await,
            Self::Remote(backend) => backend.submit(in_flight, pending),
            Self::Snapshot(backend) => {
                backend.submit(in_flight, pending);
                None
            }
        }
    }

    pub async fn wait_for_lease(&self) -> Result<(), BackendEnd> {
        match self {
            Self::Local(backend) => backend.wait_for_lease().await,
            Self::Remote(_) | Self::Snapshot(_) => Ok(()),
        }
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        match self {
            Self::Local(backend) => backend.wait_until_ended().await,
            Self::Remote(backend) => backend.wait_until_ended().await,
            Self::Snapshot(_) => std::future::pending().await,
        }
    }

    /// Returns if the requests in flight will not complete.
    pub async fn wait_until_lost(&self) -> ConnectionError {
        match self {
            Self::Remote(backend) => backend.wait_until_lost().await,
            Self::Local(_) | Self::Snapshot(_) => std::future::pending().await,
        }
    }
}

impl Server {
    /// Opens the volume on its owner. This server acquires it if it has none.
    pub(super) async fn open_backend(
        &self,
        binding: Binding,
        origin: &Origin,
        manifest: Option<Versioned<Manifest>>,
    ) -> Result<(Backend, VolumeView), ApiError> {
        let open = |location| async move {
            match location {
                VolumeLocation::Local(volume) => {
                    let (backend, view) =
                        LocalBackend::open(self, &volume, binding, origin, None).await?;
                    Ok((Backend::Local(backend), view))
                }
                VolumeLocation::Remote(owner) => {
                    let (backend, view) = RemoteBackend::open(self, owner, binding, origin).await?;
                    Ok((Backend::Remote(backend), view))
                }
            }
        };
        let if_ownerless = IfOwnerless::Acquire(Placement::Local);
        self.route(binding.volume, manifest, if_ownerless, open).await.map(Routed::into_done)
    }
}
