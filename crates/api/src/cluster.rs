//! Servers.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// In ascending order of name.
    pub servers: Vec<ServerStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerStatus {
    pub name: String,
    /// The advertised `HOST:PORT` for NBD clients, gateways and peers.
    pub nbd_address: String,
    pub state: ServerState,
    pub volume_count: u64,
    pub connection_count: u64,
    /// Acknowledged writes that no checkpoint covers yet.
    pub dirty_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    #[default]
    Serving,
    /// It takes no new volumes.
    Draining,
    /// It is a member but did not answer, so its counts are unknown and reported as zero.
    Unreachable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrainReport {
    pub moved_volume_count: u64,
}

impl ClusterStatus {
    /// Omits an unreachable server, because its address may belong to another cluster.
    pub fn list_reachable_addresses(&self) -> Vec<String> {
        let reachable =
            self.servers.iter().filter(|server| server.state != ServerState::Unreachable);
        reachable.map(|server| server.nbd_address.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_of_an_unreachable_server_is_omitted() {
        let states = [ServerState::Serving, ServerState::Unreachable, ServerState::Draining];
        let create_server =
            |state| ServerStatus { nbd_address: format!("{state:?}"), state, ..Default::default() };
        let status = ClusterStatus { servers: states.map(create_server).into() };
        assert_eq!(status.list_reachable_addresses(), ["Serving", "Draining"]);
    }
}
