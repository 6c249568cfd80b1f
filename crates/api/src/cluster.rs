//! Servers, and the settings that they share.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DurabilityClass, ServerReplication};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// In ascending order of name.
    pub servers: Vec<ServerStatus>,
    /// The active version of the stored format.
    pub format_version: u16,
    /// The NBD addresses of the servers of an older release for which an upgrade waits.
    #[serde(default)]
    pub outdated_servers: Vec<String>,
    #[serde(default)]
    pub waiting_logs: Vec<WaitingLog>,
}

/// The volumes of a failed server that cannot be taken over yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitingLog {
    /// The name of the failed server.
    pub owner: String,
    pub volume_count: u64,
    /// The servers whose replica disks may have the only copy of saved writes.
    pub awaited_servers: Vec<String>,
    /// Instead, `awaited_servers` is the peer set of `owner`, of which any one member suffices.
    #[serde(default)]
    pub is_awaiting_fence: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostServerReport {
    /// The logs that no longer wait for the server.
    pub log_count: u64,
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
    /// Null for a server that is unreachable.
    pub replication: Option<ServerReplication>,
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
    /// Unless it is zero, logs may still need the server's replica directory.
    #[serde(default)]
    pub remaining_replica_count: u64,
    /// The remaining replicas that were written for another bucket or location, or by an earlier release.
    #[serde(default)]
    pub other_bucket_replica_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterSettings {
    /// For the volumes without a schedule of their own. Zero turns their scheduled snapshots off.
    pub snapshot_interval_seconds: u64,
    /// The age at which those snapshots expire.
    pub snapshot_retention_seconds: u64,
    /// None of them expires until a request states the retention, as after a loss of the settings.
    #[serde(default)]
    pub is_expiry_suspended: bool,
    /// The absence of a gateway after which its attachment expires.
    pub attachment_timeout_seconds: u64,
    /// The names of the credentials that the servers refuse.
    pub revoked_credentials: Vec<String>,
    /// The class of a volume that is created or imported without one.
    #[serde(default)]
    pub default_durability: DurabilityClass,
}

/// An absent field keeps its setting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateSettingsRequest {
    pub snapshot_interval_seconds: Option<u64>,
    pub snapshot_retention_seconds: Option<u64>,
    pub attachment_timeout_seconds: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub default_durability: Option<DurabilityClass>,
    /// Names to add to `revoked_credentials`.
    pub revoke_credentials: Vec<String>,
    /// Names to remove from `revoked_credentials`.
    pub reinstate_credentials: Vec<String>,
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
        let status =
            ClusterStatus { servers: states.map(create_server).into(), ..Default::default() };
        assert_eq!(status.list_reachable_addresses(), ["Serving", "Draining"]);
    }
}
