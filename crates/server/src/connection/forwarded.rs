//! The owner's end of a [link](super::link) from a forwarder.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_cluster::OwnerError;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{Features, ServerHandshake, ServerTransmission};
use snapdisk_protocol::encode_message;
use snapdisk_runtime::TimeoutError;

use super::backend::Backend;
use super::context::ConnectionContext;
use super::dispatcher::{Dispatcher, Role};
use super::error::ConnectionError;
use super::link::{LinkOpened, LinkRequest};
use super::local::LocalBackend;
use super::origin::Origin;
use super::socket_monitor::SocketMonitor;

/// A forwarder whose host has lost power sends no close, and its session would block an attach, a
/// restore or a deletion. This exceeds the longest gap between heartbeats, the largest payload's timeout.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn serve_forwarder(
    context: &Arc<ConnectionContext>,
    mut handshake: ServerHandshake,
    LinkRequest { binding, forwarder }: LinkRequest,
    monitor: SocketMonitor,
) -> Result<(), ConnectionError> {
    let _guard = context.registry.register_link();
    let origin = Origin::new(monitor.clone());
    let open = async {
        let permit = match binding.is_new {
            true => context.registry.reserve_connection()?,
            false => {
                context.registry.reserve_moved_connection().map_err(OwnerError::create_retry)?
            }
        };
        let volume = context.cluster.router.get_owned_volume(binding.volume).await?;
        let (backend, view) =
            LocalBackend::open_volume(context, &volume, binding, &origin, Some(forwarder)).await?;
        Ok::<_, OwnerError>((permit, backend, view))
    };
    let result = open.await;
    let owner_time = context.runtime.now().0;
    let response = result.as_ref().map(|&(_, _, view)| LinkOpened { view, owner_time });
    handshake.send_reply(ReplyType::ACK, &encode_message(&response)).await?;
    let Ok((_permit, backend, _)) = result else { return Ok(()) };
    let transmission = ServerTransmission::new(handshake.into_connection(), Features::ALL);
    let (role, backend) = (Role::Forwarder { volume: binding.volume }, Backend::Local(backend));
    tokio::select! {
        biased;
        result = Dispatcher::serve(context, transmission, origin, role, backend) => result,
        () = monitor.wait_until_idle(IDLE_TIMEOUT) => {
            context.runtime.mark_coverage("silent_forwarder_closed");
            Err(TimeoutError(IDLE_TIMEOUT).into())
        }
    }
}
