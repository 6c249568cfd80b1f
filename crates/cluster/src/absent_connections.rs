//! Determines whether the connections that have yet to follow a moved volume are still open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::read_log_state;
use snapdisk_volume::volume::Volume;

use crate::connections::ConnectionId;
use crate::node::Node;
use crate::peers::Peers;
use crate::request::ServerRequest;

/// Returns those of the client connections that the recipient still serves or forwards.
#[derive(Serialize, Deserialize)]
pub struct FindOpenConnections(BTreeSet<ConnectionId>);

impl ServerRequest for FindOpenConnections {
    const NAME: &str = "FindOpenConnections";
    const WRONG_RECIPIENT_RESPONSE: Option<Self::Response> = Some(BTreeSet::new());
    type Handler = Arc<Node>;
    type Response = BTreeSet<ConnectionId>;

    async fn execute(mut self, node: &Arc<Node>) -> Result<Self::Response, ApiError> {
        self.0.retain(|&id| node.connections.is_client_connected(id));
        Ok(self.0)
    }
}

/// Asks the servers of the volume's absent connections, and records their answers. It precedes each
/// request that needs an unused volume, whose commit fails while a connection may be open.
pub async fn query_absent_connections(node: &Node, peers: &Peers, volume: &Volume) {
    let mut servers = BTreeMap::new();
    for connection in volume.list_absent_connections() {
        let entry = servers.entry(connection.server.log);
        let (_, ids, is_stopping) = entry.or_insert((connection.server, BTreeSet::new(), false));
        *is_stopping |= connection.is_server_stopping;
        ids.insert(ConnectionId(connection.id));
    }
    let query_server = |(server, ids, is_stopping): (Incarnation, BTreeSet<_>, bool)| async move {
        node.runtime.mark_coverage("absent_connections_queried");
        let open_ids = find_open_connections(node, peers, &server, &ids, is_stopping).await;
        for id in ids {
            volume.record_connection_report(id.0, open_ids.as_ref().map(|open| open.contains(&id)));
        }
    };
    join_all(servers.into_values().map(query_server)).await;
}

/// Returns `None` if `server` does not answer, and may be running.
async fn find_open_connections(
    node: &Node,
    peers: &Peers,
    server: &Incarnation,
    ids: &BTreeSet<ConnectionId>,
    is_stopping: bool,
) -> Option<BTreeSet<ConnectionId>> {
    if let Some(open_ids) = peers.query_peer(server, FindOpenConnections(ids.clone())).await {
        return Some(open_ids);
    }
    has_exited(node, peers, server, is_stopping).await.then(BTreeSet::new)
}

async fn has_exited(node: &Node, peers: &Peers, server: &Incarnation, is_stopping: bool) -> bool {
    // A firewall can refuse connections for a running server.
    (is_stopping || peers.is_process_absent(server).await)
        && read_log_state(&node.store, server.log).await.is_ok_and(|state| state.is_closed())
}
