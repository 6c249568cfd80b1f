//! Calls to other servers, over a bounded pool of connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_nbd::ClientHandshake;
use snapdisk_runtime::{Instant, Network, Runtime};

use crate::{CallError, Service, call_service, dial_member};

/// A server keeps the connection of a peer open for this long after a call.
pub const PEER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The limit for all peers together, so that it does not grow with the cluster.
const MAX_IDLE_CONNECTION_COUNT: usize = 64;

struct IdleConnection {
    /// The incarnation that the connection's introduction named.
    recipient: LogId,
    handshake: ClientHandshake,
    idle_since: Instant,
}

pub struct PeerClient {
    runtime: Runtime,
    network: Arc<dyn Network>,
    /// Least recently used first.
    idle_connections: Mutex<VecDeque<IdleConnection>>,
}

impl PeerClient {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>) -> Self {
        Self { runtime, network, idle_connections: Mutex::default() }
    }

    /// Makes one attempt, with no timeout. Cancellation closes the connection.
    pub async fn call<Response: DeserializeOwned>(
        &self,
        caller: LogId,
        member: &Incarnation,
        request: &impl Serialize,
    ) -> Result<Response, CallError> {
        let mut handshake = match self.take_idle_connection(member.log) {
            Some(handshake) => handshake,
            None => dial_member(&*self.network, caller, member).await?,
        };
        let response = call_service(&mut handshake, Service::Peer, request).await?;
        let mut connections = self.idle_connections.lock();
        if connections.len() == MAX_IDLE_CONNECTION_COUNT {
            connections.pop_front();
        }
        let (recipient, idle_since) = (member.log, self.runtime.now());
        connections.push_back(IdleConnection { recipient, handshake, idle_since });
        Ok(response)
    }

    fn take_idle_connection(&self, recipient: LogId) -> Option<ClientHandshake> {
        let now = self.runtime.now();
        let mut connections = self.idle_connections.lock();
        // The margin keeps a call from racing with the server's timeout.
        connections.retain(|connection| now - connection.idle_since < PEER_IDLE_TIMEOUT / 2);
        loop {
            let index =
                connections.iter().rposition(|connection| connection.recipient == recipient)?;
            let handshake = connections.remove(index)?.handshake;
            if !(handshake.get_connection().is_peer_closed)() {
                return Some(handshake);
            }
        }
    }
}
