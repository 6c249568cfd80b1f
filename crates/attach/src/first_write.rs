//! The first write of a connection that was opened before the gateway's handover.
//!
//! The source can write until the handover, and this gateway cannot order its own clients' writes with
//! those. So a write is accepted only if its connection has been open at some time after the handover.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use snapdisk_gateway::{GateRegistration, HandoverGate};
use snapdisk_nbd::TransportError;
use snapdisk_runtime::{PeerCloseProbe, Runtime};

use crate::abandoned_writes::WriteGuard;

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ClientKind {
    Socket,
    /// It never abandons a request: it resends it on its next socket.
    Kernel,
}

pub(crate) struct FirstWriteGuard<'a> {
    runtime: &'a Runtime,
    gate: &'a HandoverGate,
    client_kind: ClientKind,
    is_peer_closed: &'a PeerCloseProbe,
    /// The connection has been open after the handover.
    is_confirmed: AtomicBool,
    _client: GateRegistration<'a>,
}

impl<'a> FirstWriteGuard<'a> {
    pub fn new(
        runtime: &'a Runtime,
        gate: &'a HandoverGate,
        client_kind: ClientKind,
        is_peer_closed: &'a PeerCloseProbe,
    ) -> Self {
        let (is_confirmed, _client) = (gate.is_open().into(), gate.register_client());
        Self { runtime, gate, client_kind, is_peer_closed, is_confirmed, _client }
    }

    /// Reports whether the connection has been open after the handover, at this call or an earlier one.
    pub fn confirm_open_connection(&self) -> bool {
        let is_confirmed = self.is_confirmed.load(Ordering::Relaxed)
            || self.gate.is_open()
                && (self.client_kind == ClientKind::Kernel || !(self.is_peer_closed)());
        self.is_confirmed.store(is_confirmed, Ordering::Relaxed);
        is_confirmed
    }

    /// Requests the handover for the current write, and fails if its client closes the connection first.
    pub async fn wait_for_handover(&self, guard: &WriteGuard) -> Result<(), TransportError> {
        if self.confirm_open_connection() {
            return Ok(());
        }
        let Self { runtime, gate, is_peer_closed, .. } = *self;
        if self.client_kind == ClientKind::Kernel {
            gate.register_device_write(runtime.now());
            gate.wait_until_open().await;
        } else if !is_peer_closed() {
            let _write = gate.register_socket_write(runtime.now());
            let wait = async {
                while !is_peer_closed() && !gate.is_open() {
                    runtime.timeout(CLOSE_POLL_INTERVAL, gate.wait_until_open()).await.ok();
                }
            };
            Box::pin(guard.wait_as_writer(guard.read_ahead_during(wait))).await?;
        }
        if self.confirm_open_connection() {
            return Ok(());
        }
        runtime.mark_coverage("write_abandoned_before_handover");
        tracing::info!(
            "refused a write, since its client has closed the connection before the handover"
        );
        Err(TransportError::Aborted)
    }
}
