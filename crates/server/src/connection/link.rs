//! The protocol between a forwarder and a volume's owner, and the owner's end of it.
//!
//! A [`LinkRequest`] opens the link, which then carries NBD with two additions:
//! - ESHUTDOWN means that the volume was released and the request can be resent to its next owner.
//! - A control request sets the resend time of the requests that follow it, on the owner's clock,
//!   so that a delay anywhere on the way ages them. Its reply has the owner's current time, and
//!   proves that the owner holds its lease.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    Command, CommandFlags, Features, Request, Response, ServerHandshake, ServerTransmission,
};
use snapdisk_protocol::encode_message;
use snapdisk_runtime::{Instant, TimeoutError};

use super::backend::{Backend, Binding, Origin, VolumeView};
use super::dispatcher::{Dispatcher, Role};
use super::local::LocalBackend;
use super::{ConnectionError, SocketMonitor};
use crate::Server;
use crate::error::OwnerError;

/// Makes a READ a control request. No client can send it, because validation refuses the flag.
const RESEND_TIME_FLAG: CommandFlags = CommandFlags::from_bits_retain(1 << 15);
const TIME_BYTES: u32 = 8;
/// A forwarder whose host has lost power sends no close, and its session would block an attach, a
/// restore or a deletion. This exceeds the longest gap between heartbeats, the largest payload's timeout.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub(crate) struct LinkRequest {
    pub(super) binding: Binding,
    /// The recipient of [confirmation requests](super::confirmation).
    pub forwarder: Incarnation,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LinkOpened {
    pub view: VolumeView,
    pub owner_time: Duration,
}

/// `resend_time` is on the owner's clock.
pub(super) fn encode_control_request(resend_time: Instant) -> Request {
    Request::new(Command::Read, resend_time.0.as_nanos() as u64, TIME_BYTES)
        .with_flags(RESEND_TIME_FLAG)
}

pub(super) fn decode_control_request(request: &Request) -> Option<Instant> {
    let resend_time = Instant(Duration::from_nanos(request.offset));
    (*request == encode_control_request(resend_time)).then_some(resend_time)
}

pub(super) fn encode_control_response(owner_time: Instant) -> Response {
    Response::Data(Bytes::copy_from_slice(&(owner_time.0.as_nanos() as u64).to_be_bytes()))
}

pub(super) fn decode_control_response(response: &Response) -> Option<Instant> {
    let Response::Data(data) = response else { return None };
    Some(Instant(Duration::from_nanos(u64::from_be_bytes(*data.first_chunk()?))))
}

/// Counts a link for [`Server::wait_for_forwarders`].
struct LinkGuard<'a>(&'a Server);

impl Drop for LinkGuard<'_> {
    fn drop(&mut self) {
        self.0.connections.link_count.update(|count| *count -= 1);
    }
}

impl Server {
    pub(crate) async fn serve_forwarder(
        &self,
        mut handshake: ServerHandshake,
        LinkRequest { binding, forwarder }: LinkRequest,
        monitor: SocketMonitor,
    ) -> Result<(), ConnectionError> {
        *self.connections.link_count.lock() += 1;
        let _guard = LinkGuard(self);
        let origin = Origin::new(monitor.clone());
        let open = async {
            let permit = self.reserve_connection()?;
            let volume = self.get_owned_volume(binding.volume).await?;
            let (backend, view) =
                LocalBackend::open(self, &volume, binding, &origin, Some(forwarder)).await?;
            Ok::<_, OwnerError>((permit, backend, view))
        };
        let result = open.await;
        let owner_time = self.runtime.now().0;
        let response = result.as_ref().map(|&(_, _, view)| LinkOpened { view, owner_time });
        handshake.send_reply(ReplyType::ACK, &encode_message(&response)).await?;
        let Ok((_permit, backend, _)) = result else { return Ok(()) };
        let transmission = ServerTransmission::new(handshake.into_connection(), Features::ALL);
        let role = Role::Forwarder { volume: binding.volume };
        tokio::select! {
            biased;
            result = Dispatcher::serve(self, transmission, origin, role, Backend::Local(backend)) => result,
            () = monitor.wait_for_silence(SILENCE_TIMEOUT) => {
                self.runtime.mark_coverage("silent_forwarder_closed");
                Err(TimeoutError(SILENCE_TIMEOUT).into())
            }
        }
    }
}
