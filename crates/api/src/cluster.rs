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
