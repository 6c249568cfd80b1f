//! Proves to a volume's owner that a forwarded client has not seen its connection end.
//!
//! The link cannot: its close may be behind its backlog or a partition, or never be sent. So before
//! a forwarded write replaces a write of another connection, the owner asks the forwarder, on a peer
//! connection. If the client's connection is open when the question arrives, then every write that
//! the owner had applied before it asked was sent while that connection was open. The argument uses
//! only the order of events.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::Instant;

use super::write_history::ConnectionId;
use super::{CLOCK_DRIFT_DIVISOR, SocketMonitor};
use crate::Server;
use crate::peer::ServerRequest;

/// The client connections that this server forwards.
pub(super) type ForwardedClients = Mutex<BTreeMap<ConnectionId, SocketMonitor>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmConnection(ConnectionId);

#[derive(Serialize, Deserialize)]
pub(crate) enum ConnectionStatus {
    Open,
    /// It was still open `open_age` ago.
    Closed {
        open_age: Duration,
    },
    /// It has ended, or belonged to an earlier process at this address.
    Unknown,
}

/// What an owner knows about the client behind one link.
pub(super) struct ForwardedClient {
    forwarder: Incarnation,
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
        server: &Server,
        connection: ConnectionId,
        history_end: Instant,
    ) -> Confirmation {
        server.runtime.mark_coverage("connection_confirmation_requested");
        let sent_at = server.runtime.now();
        let (time, confirmation) =
            match server.query_peer(&self.forwarder, ConfirmConnection(connection)).await {
                Some(ConnectionStatus::Open) => (history_end, Confirmation::Open),
                // This lets the writes before a DISC through, and is the only use of clock rates.
                Some(ConnectionStatus::Closed { open_age }) => {
                    let age = open_age.saturating_add(open_age / CLOCK_DRIFT_DIVISOR);
                    (Instant(sent_at.0.saturating_sub(age)), Confirmation::Ended)
                }
                Some(ConnectionStatus::Unknown) => return Confirmation::Ended,
                None => return Confirmation::Unanswered,
            };
        let mut confirmed_until = self.confirmed_until.lock();
        *confirmed_until = time.max(*confirmed_until);
        confirmation
    }
}

impl ServerRequest for ConfirmConnection {
    type Response = ConnectionStatus;

    const WRONG_RECIPIENT_RESPONSE: Option<ConnectionStatus> = Some(ConnectionStatus::Unknown);

    async fn execute(self, server: &Server) -> Result<ConnectionStatus, ApiError> {
        let monitor = server.connections.forwarded_clients.lock().get(&self.0).cloned();
        let now = server.runtime.now();
        Ok(match monitor {
            None => ConnectionStatus::Unknown,
            Some(monitor) if monitor.get_close_detector().probe_close(now) => {
                ConnectionStatus::Closed { open_age: now - monitor.get_open_time() }
            }
            Some(_) => ConnectionStatus::Open,
        })
    }
}
