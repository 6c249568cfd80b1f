//! Determines whether the connections that have yet to follow a moved volume are still open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::takeover::read_log_state;
use snapdisk_volume::volume::{Volume, VolumeError};

use crate::connections::ConnectionId;
use crate::node::Node;
use crate::peers::Peers;
use crate::probes::GetStatus;
use crate::request::ServerRequest;

/// The servers of earlier versions do not know [`FindOpenConnections`].
const CONNECTION_QUERY_FORMAT_VERSION: u16 = 3;
/// The time in which the connections of a running server follow a volume to its next owner.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(2);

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
    if (node.store.is_format_active(CONNECTION_QUERY_FORMAT_VERSION) || node.is_self(server))
        && let Some(open_ids) = peers.query_peer(server, FindOpenConnections(ids.clone())).await
    {
        return Some(open_ids);
    }
    has_exited(node, peers, server, is_stopping).await.then(BTreeSet::new)
}

async fn has_exited(node: &Node, peers: &Peers, server: &Incarnation, is_stopping: bool) -> bool {
    // A firewall can refuse connections for a running server.
    (is_stopping || peers.is_process_absent(server).await)
        && read_log_state(&node.store, server.log).await.is_ok_and(|state| state.is_closed())
}

/// An owner of an earlier release neither records the connections at its release nor expects
/// recorded ones. So this gives those of all `members` time to follow the volume, and fails if one
/// of these servers may be unable to.
pub(crate) async fn wait_for_unrecorded_connections(
    node: &Node,
    peers: &Peers,
    members: &[Incarnation],
) -> Result<(), VolumeError> {
    let check_members = || try_join_all(members.iter().map(|it| check_member(node, peers, it)));
    check_members().await?;
    node.runtime.sleep(FOLLOW_TIMEOUT).await;
    check_members().await.map(drop)
}

/// Succeeds if `member` answers and reaches the store, or has exited.
async fn check_member(node: &Node, peers: &Peers, member: &Incarnation) -> Result<(), VolumeError> {
    let is_settled = match peers.query_peer(member, GetStatus).await {
        Some(status) => status.has_lease,
        None => has_exited(node, peers, member, false).await,
    };
    is_settled
        .then_some(())
        .ok_or_else(|| VolumeError::ConnectionExpected { server: member.name.clone() })
}
