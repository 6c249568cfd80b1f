//! The executor of a connection's requests: this server, or the volume's owner.

use std::sync::Arc;

use snapdisk_api::ApiError;
use snapdisk_cluster::{IfOwnerless, OwnerError, Placement, Routed, VolumeLocation};
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::Request;
use snapdisk_records::Versioned;
use snapdisk_runtime::Instant;
use snapdisk_write_order::EpochTime;

use super::context::ConnectionContext;
use super::error::ConnectionError;
use super::forwarded_read::is_large_read;
use super::in_flight::{BackendEnd, InFlight, PendingRequest};
use super::link::{Binding, VolumeView};
use super::local::LocalBackend;
use super::origin::Origin;
use super::remote::RemoteBackend;
use crate::export::Reservation;

pub(super) enum Backend {
    Local(LocalBackend),
    Remote(RemoteBackend),
}

impl Backend {
    /// Waits until the request fits into memory, before its payload is read. Cancel-safe.
    /// `resend_time` is that of a request which an earlier backend has released.
    pub async fn admit_request(
        &self,
        request: &Request,
        resend_time: Option<Instant>,
    ) -> Result<Reservation, BackendEnd> {
        match self {
            Self::Local(backend) => backend.admit_request(request, resend_time).await,
            Self::Remote(backend) => Ok(backend.admit_request(request).await),
        }
    }

    /// Returns once the request has its position in the volume's order. It returns a write whose
    /// peer has closed, unless DISC is known to precede that close.
    pub async fn submit_request(
        &self,
        in_flight: &InFlight,
        mut pending: PendingRequest,
        reservation: Option<Reservation>,
    ) -> Option<PendingRequest> {
        let reservation = match (self, reservation) {
            (Self::Remote(backend), Some(Reservation::UntilReply(permit)))
                if is_large_read(&pending.request) =>
            {
                backend.submit_large_read(in_flight, pending, permit);
                return None;
            }
            (_, reservation) => reservation,
        };
        let delay = reservation.as_ref().and_then(Reservation::get_throttle_delay);
        let buffer_permit = match reservation {
            None => None,
            Some(Reservation::UntilReply(permit) | Reservation::Throttled(permit, _)) => {
                pending.slot.set_guard(permit);
                None
            }
            Some(Reservation::WriteBuffer(permit)) => Some(permit),
        };
        match self {
            Self::Local(backend) => {
                backend.submit_request(in_flight, pending, buffer_permit, delay).await
            }
            Self::Remote(backend) => backend.submit_request(in_flight, pending),
        }
    }

    pub fn export_open_time(&self) -> Option<EpochTime> {
        match self {
            Self::Local(backend) => backend.export_open_time(),
            Self::Remote(backend) => backend.export_open_time(),
        }
    }

    pub async fn wait_for_lease(&self) -> Result<(), BackendEnd> {
        match self {
            Self::Local(backend) => backend.wait_for_lease().await,
            Self::Remote(_) => Ok(()),
        }
    }

    /// Returns once a move can block the admission or submission of a request. A link never does.
    pub async fn wait_for_move(&self) {
        match self {
            Self::Local(backend) => backend.wait_for_move().await,
            Self::Remote(_) => std::future::pending().await,
        }
    }

    pub async fn wait_until_ended(&self) -> BackendEnd {
        match self {
            Self::Local(backend) => backend.wait_until_ended().await,
            Self::Remote(backend) => backend.wait_until_ended().await,
        }
    }

    /// Returns if the requests in flight will not complete.
    pub async fn wait_until_lost(&self) -> ConnectionError {
        match self {
            Self::Remote(backend) => backend.wait_until_lost().await,
            Self::Local(_) => std::future::pending().await,
        }
    }

    /// Opens the volume on its owner. This server acquires it if it has none.
    pub async fn open_volume(
        context: &Arc<ConnectionContext>,
        binding: Binding,
        origin: &Origin,
        manifest: Option<Versioned<Manifest>>,
    ) -> Result<(Backend, VolumeView), ApiError> {
        let open = |location| async move {
            match location {
                VolumeLocation::Local(volume) => {
                    let (backend, view) =
                        LocalBackend::open_volume(context, &volume, binding, origin, None).await?;
                    Ok((Backend::Local(backend), view))
                }
                // A later incarnation of this process could accept the link, and the connection
                // would then count twice toward `max_connection_count`.
                VolumeLocation::Remote(owner) if context.cluster.identity.is_own_log(owner.log) => {
                    Err(OwnerError::Retry(format!("log {} belongs to this server", owner.log)))
                }
                VolumeLocation::Remote(owner)
                    if context.cluster.identity.is_copied_log(owner.log) =>
                {
                    Err(OwnerError::Retry(format!("log {} belongs to another cluster", owner.log)))
                }
                VolumeLocation::Remote(owner) => {
                    let (backend, view) =
                        RemoteBackend::open_volume(context, owner, binding, origin).await?;
                    Ok((Backend::Remote(backend), view))
                }
            }
        };
        let if_ownerless = IfOwnerless::Acquire(Placement::Local);
        context
            .cluster
            .router
            .route(binding.volume, manifest, if_ownerless, open)
            .await
            .map(Routed::into_done)
    }
}
