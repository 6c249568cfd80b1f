//! The ways in which the clients of a host reach a gateway.

mod device;
mod replaced_device;
mod resume_deadline;
mod socket;

use async_trait::async_trait;
use snapdisk_attach::NbdGateway;

pub(super) use self::device::DeviceFrontend;
pub(super) use self::socket::SocketFrontend;
use super::Attachment;
use crate::error::{HostError, Result};
use crate::supervisor::ReadyReport;

/// An error of a frontend, with its effect on the attachment.
pub(super) enum Failure {
    /// The gateway detaches before the error is reported.
    Detach(HostError),
    /// The attachment and its saved state remain, so that another process can resume them.
    KeepAttachment(HostError),
}

/// The steps of an attachment that differ between a kernel device and a socket, in their order.
#[async_trait]
pub(super) trait Frontend: Send + Sized {
    /// The resources that are acquired before the attach, so that their absence changes no volume.
    type Endpoint: Send;

    /// Awaits `resume`, during which the clients that a reload has passed on may send requests.
    async fn monitor_clients<T: Send>(
        _endpoint: &mut Self::Endpoint,
        resume: impl Future<Output = T> + Send,
    ) -> T {
        resume.await
    }

    async fn connect_gateway(
        endpoint: Self::Endpoint,
        gateway: NbdGateway,
        attachment: &mut Attachment<'_>,
    ) -> Result<Self, Failure>;

    fn get_gateway(&self) -> &NbdGateway;

    /// Runs before the ready report. A stop request cancels it.
    async fn prepare_for_clients(&mut self, attachment: &Attachment<'_>) -> Result<(), Failure>;

    /// Returns the fields of the ready report that depend on the frontend.
    fn describe_endpoint(&self) -> ReadyReport;

    /// Returns once no client can use the frontend again. Cancel-safe.
    async fn serve_clients(&mut self);

    /// Passes the clients to the installed program. Returns `Ok` with the reload's error if this
    /// program can continue to serve them. After a cancellation, the attachment must detach.
    async fn transfer_clients(&mut self, attachment: &Attachment<'_>) -> Result<HostError>;

    /// Runs before a detach that the supervisor has requested, while the clients are still connected.
    async fn handle_stop_request(&mut self) {}

    /// Runs just before the gateway begins to fail new requests.
    async fn drain_clients(&mut self) -> Result<(), Failure>;

    /// `is_detached` is false if the detach has failed or was abandoned.
    async fn close_endpoint(
        self,
        _is_detached: bool,
        _attachment: &mut Attachment<'_>,
    ) -> Result<()> {
        Ok(())
    }
}
