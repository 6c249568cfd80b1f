//! The first write of a connection that was opened before the gateway's handover.
//!
//! The source can write until the handover, and this gateway cannot order its own clients' writes with
//! those. So a write is accepted only if its connection has been open at some time after the handover,
//! or if a DISC follows it and the source has had no write since its arrival.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_gateway::{ClientKind, ClientRegistration, HandoverGate, QueuedDevice};
use snapdisk_nbd::TransportError;
use snapdisk_runtime::{Instant, PeerCloseProbe, Runtime};

use crate::abandoned_writes::WriteGuard;
use crate::client_reply::ClientReply;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A write before a DISC requests the handover only for this long, since its client may have exited.
const DISCONNECTED_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct FirstWriteGuard<'a> {
    runtime: &'a Runtime,
    device: &'a QueuedDevice<ClientReply>,
    gate: &'a HandoverGate,
    client_kind: ClientKind,
    is_peer_closed: &'a PeerCloseProbe,
    /// No write of this connection can precede one of the source.
    is_confirmed: AtomicBool,
    /// The last time at which the connection had no request to submit.
    idle_at: Mutex<Instant>,
    client: ClientRegistration<'a>,
}

impl<'a> FirstWriteGuard<'a> {
    pub fn new(
        runtime: &'a Runtime,
        device: &'a QueuedDevice<ClientReply>,
        client_kind: ClientKind,
        is_peer_closed: &'a PeerCloseProbe,
        guard: &WriteGuard,
    ) -> Self {
        let gate = device.get_handover_gate();
        let earliest_arrival = match client_kind {
            ClientKind::Socket => guard.get_earliest_arrival(),
            // The driver can hold requests that are older than its socket.
            ClientKind::Kernel => Instant::default(),
        };
        let is_confirmed = gate.is_open().into();
        let client = gate.register_client(client_kind, earliest_arrival);
        let idle_at = Mutex::default();
        Self { runtime, device, gate, client_kind, is_peer_closed, is_confirmed, idle_at, client }
    }

    /// Reports whether the connection has been open after the handover, at this call or an earlier one.
    pub fn confirm_open_connection(&self) -> bool {
        let is_confirmed = self.is_confirmed.load(Ordering::Relaxed)
            || self.gate.is_open()
                && (self.client_kind == ClientKind::Kernel || !(self.is_peer_closed)());
        self.is_confirmed.store(is_confirmed, Ordering::Relaxed);
        is_confirmed
    }

    /// Bounds the arrival of a socket's first write, which a backlog or a pause of this process could hide.
    pub async fn record_idle_times(&self, guard: &WriteGuard) -> Infallible {
        while self.client_kind == ClientKind::Socket && !self.gate.is_open() {
            let now = self.runtime.now();
            if guard.is_idle() {
                *self.idle_at.lock() = now;
            }
            // The writes of a closed connection are dropped, or have an exact check of their own.
            let is_closed = (self.is_peer_closed)();
            self.client.record_idle_time(if is_closed {
                now
            } else {
                self.get_earliest_arrival(guard)
            });
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Returns a lower bound for the arrival of the requests that have not been submitted.
    fn get_earliest_arrival(&self, guard: &WriteGuard) -> Instant {
        guard.get_earliest_arrival().max(*self.idle_at.lock())
    }

    /// Requests the handover for the current write. Returns false if its client closes the connection first.
    pub async fn wait_for_handover(&self, guard: &WriteGuard) -> Result<bool, TransportError> {
        if self.confirm_open_connection() {
            return Ok(true);
        }
        let Self { runtime, gate, is_peer_closed, .. } = *self;
        if self.client_kind == ClientKind::Kernel {
            self.device.register_kernel_write();
            gate.wait_until_open().await;
        } else if !is_peer_closed() {
            self.client.record_idle_time(self.get_earliest_arrival(guard));
            let _write = self.client.register_write(runtime.now());
            let wait = async {
                while !is_peer_closed() && !gate.is_open() {
                    runtime.timeout(POLL_INTERVAL, gate.wait_until_open()).await.ok();
                }
            };
            Box::pin(guard.wait_as_writer(guard.read_ahead_during(wait))).await?;
        }
        Ok(self.confirm_open_connection())
    }

    /// For a write whose connection has been closed before the handover. It fails unless `has_disconnect`.
    pub async fn wait_after_close(
        &self,
        guard: &WriteGuard,
        has_disconnect: bool,
    ) -> Result<(), TransportError> {
        let Self { runtime, gate, .. } = *self;
        let arrival = self.get_earliest_arrival(guard);
        let timeout = arrival + DISCONNECTED_WRITE_TIMEOUT - runtime.now();
        if has_disconnect && !timeout.is_zero() {
            self.client.record_idle_time(arrival);
            let _write = self.client.register_write(runtime.now());
            guard.wait_as_writer(runtime.timeout(timeout, gate.wait_until_open())).await.ok();
        }
        if has_disconnect && gate.is_open() && gate.is_source_idle_since(arrival) {
            self.is_confirmed.store(true, Ordering::Relaxed);
            return Ok(());
        }
        runtime.mark_coverage("write_abandoned_before_handover");
        tracing::info!(
            "refused a write, since its client has closed the connection before the handover"
        );
        Err(TransportError::Aborted)
    }
}
