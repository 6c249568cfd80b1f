//! Proves to a volume's owner that a forwarded client has not seen its connection end.
//!
//! The link cannot: its close may be behind its backlog or a partition, or never be sent. So before
//! a forwarded write replaces a write of another connection, the owner asks the forwarder, on a peer
//! connection. If the client's connection is open when the question arrives, then every write that
//! the owner had applied before it asked was sent while that connection was open. The argument uses
//! only the order of events.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_clock::ClockSample;
use snapdisk_cluster::{ConnectionId, Peers, ServerRequest};
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::Authenticator;
use snapdisk_runtime::{Instant, Runtime, add_max_clock_drift};

use crate::connection::socket_monitor::SocketMonitor;

const LINK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The client connections that this server forwards.
#[derive(Clone)]
pub(crate) struct ForwardedClients {
    runtime: Runtime,
    authenticator: Option<Arc<dyn Authenticator>>,
    connections: Arc<Mutex<BTreeMap<ConnectionId, ClientState>>>,
}

#[derive(Clone)]
struct ClientState {
    monitor: SocketMonitor,
    /// The last sample of the owner's clock after which the connection was found open.
    open_sample: Option<ClockSample>,
    /// This server's credential before it opened the connection's newest link.
    credential_name: Option<String>,
    /// Two while a link is being replaced.
    guard_count: usize,
}

impl ForwardedClients {
    pub(super) fn new(runtime: Runtime, authenticator: Option<Arc<dyn Authenticator>>) -> Self {
        Self { runtime, authenticator, connections: Arc::default() }
    }

    pub fn get_credential_name(&self) -> Option<String> {
        self.authenticator.as_ref().map(|it| it.get_credential_name())
    }

    /// Waits for at most `timeout` until no link uses an earlier credential of this server.
    pub async fn wait_for_renewed_links(&self, timeout: Duration) {
        let (name, deadline) = (self.get_credential_name(), self.runtime.now() + timeout);
        while self.runtime.now() < deadline
            && self.connections.lock().values().any(|state| state.credential_name != name)
        {
            self.runtime.sleep(LINK_POLL_INTERVAL).await;
        }
    }
}

/// Keeps a connection in [`ForwardedClients`] until it is dropped.
pub(crate) struct ForwardingGuard {
    clients: ForwardedClients,
    connection: ConnectionId,
    monitor: SocketMonitor,
}

impl ForwardingGuard {
    pub(super) fn new(
        clients: ForwardedClients,
        connection: ConnectionId,
        monitor: SocketMonitor,
        credential_name: Option<String>,
    ) -> Self {
        let mut connections = clients.connections.lock();
        let guard_count = connections.get(&connection).map_or(0, |state| state.guard_count) + 1;
        let state = ClientState {
            monitor: monitor.clone(),
            open_sample: None,
            credential_name,
            guard_count,
        };
        connections.insert(connection, state);
        drop(connections);
        Self { clients, connection, monitor }
    }

    pub(in crate::connection) fn record_clock_sample(&self, sample: ClockSample) {
        if !self.monitor.get_close_detector().probe_close(self.clients.runtime.now())
            && let Some(state) = self.clients.connections.lock().get_mut(&self.connection)
        {
            state.open_sample = Some(sample);
        }
    }

    pub(in crate::connection) fn get_open_sample(&self) -> Option<ClockSample> {
        self.clients.connections.lock().get(&self.connection)?.open_sample
    }

    /// Reports whether the client has closed, and is not known to have sent DISC.
    pub fn is_write_abandoned(&self, now: Instant) -> bool {
        let detector = self.monitor.get_close_detector();
        !detector.has_pending_disconnect() && detector.is_closed(now, false)
    }
}

impl Drop for ForwardingGuard {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.clients.connections.lock().entry(self.connection) {
            entry.get_mut().guard_count -= 1;
            if entry.get().guard_count == 0 {
                entry.remove();
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmConnection(ConnectionId);

#[derive(Serialize, Deserialize)]
pub(crate) enum ConnectionStatus {
    Open,
    /// It was still open `open_age` ago.
    Closed {
        open_age: Duration,
        /// The same moment on the owner's clock. A pause that stops the forwarder's clock shortens
        /// `open_age`, but cannot make this later. Earlier releases do not report it.
        #[serde(default)]
        open_time: Option<Duration>,
    },
    /// It has ended, or belonged to an earlier process at this address.
    Unknown,
}

/// The owner's confirmation state for the client of one link.
pub(super) struct ForwardedClient {
    pub forwarder: Incarnation,
    /// The writes that the volume's history has before this time precede the connection's end.
    confirmed_until: Mutex<Instant>,
}

/// The outcome of one attempt to confirm a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Confirmation {
    Open,
    /// No further attempt will confirm more.
    Ended,
    Unanswered,
}

impl ForwardedClient {
    pub fn new(forwarder: Incarnation) -> Self {
        Self { forwarder, confirmed_until: Mutex::default() }
    }

    pub fn get_confirmed_time(&self) -> Instant {
        *self.confirmed_until.lock()
    }

    /// Asks the forwarder once. `history_end` must be read before the call.
    pub async fn confirm_connection(
        &self,
        runtime: &Runtime,
        peers: &Peers,
        connection: ConnectionId,
        history_end: Instant,
    ) -> Confirmation {
        runtime.mark_coverage("connection_confirmation_requested");
        let sent_at = runtime.now();
        let (time, confirmation) =
            match peers.query_peer(&self.forwarder, ConfirmConnection(connection)).await {
                Some(ConnectionStatus::Open) => (history_end, Confirmation::Open),
                // This lets the writes before a DISC through, and is the only use of clock rates.
                Some(ConnectionStatus::Closed { open_age, open_time }) => {
                    let age = add_max_clock_drift(open_age);
                    let time =
                        sent_at.0.saturating_sub(age).min(open_time.unwrap_or(Duration::MAX));
                    (Instant(time), Confirmation::Ended)
                }
                Some(ConnectionStatus::Unknown) => return Confirmation::Ended,
                None => return Confirmation::Unanswered,
            };
        self.record_confirmed_time(time);
        confirmation
    }

    pub fn record_confirmed_time(&self, time: Instant) {
        let mut confirmed_until = self.confirmed_until.lock();
        *confirmed_until = time.max(*confirmed_until);
    }
}

impl ServerRequest for ConfirmConnection {
    const NAME: &str = "ConfirmConnection";
    type Handler = ForwardedClients;
    type Response = ConnectionStatus;

    const WRONG_RECIPIENT_RESPONSE: Option<ConnectionStatus> = Some(ConnectionStatus::Unknown);

    async fn execute(self, clients: &ForwardedClients) -> Result<ConnectionStatus, ApiError> {
        let state = clients.connections.lock().get(&self.0).cloned();
        let now = clients.runtime.now();
        Ok(match state {
            None => ConnectionStatus::Unknown,
            Some(ClientState { monitor, open_sample, .. })
                if monitor.get_close_detector().probe_close(now) =>
            {
                let time = monitor.get_open_time();
                let open_time =
                    open_sample.map_or(Duration::ZERO, |sample| sample.convert_time(time).0);
                ConnectionStatus::Closed { open_age: now - time, open_time: Some(open_time) }
            }
            Some(_) => ConnectionStatus::Open,
        })
    }
}
