//! Reports a server's part in replication.

use snapdisk_api::ServerReplication;
use snapdisk_format::manifest::Durability;
use snapdisk_format::replication::ReplicaMember;

use super::Node;

/// Reports whether a server has a replica of its own log, or could create one.
pub(crate) fn has_replica_disk(status: &ServerReplication) -> bool {
    status.accepts_replicas || !status.peers.is_empty()
}

impl Node {
    pub(crate) fn supports_class(&self, class: Durability) -> bool {
        class == Durability::Store || has_replica_disk(&self.describe_replication())
    }

    pub(crate) fn get_failure_domain(&self) -> &str {
        self.config.failure_domain.as_deref().unwrap_or(&self.name)
    }

    /// Returns the other members of this server's replica set.
    pub(crate) fn list_replica_peers(&self) -> Vec<ReplicaMember> {
        let set = self.get_latest_engine().get_replication_status().and_then(|status| status.set);
        set.into_iter().flat_map(|set| set.members).skip(1).collect()
    }

    pub fn describe_replication(&self) -> ServerReplication {
        let (engine, disk) = (self.get_latest_engine(), self.replicas.get_statistics());
        let peers: Vec<_> =
            self.list_replica_peers().into_iter().map(|peer| peer.server.name).collect();
        // During a change of its set, a log can have two replicas on one server.
        let mut peer_logs = self.replicas.list_active_logs();
        peer_logs.remove(&engine.get_incarnation().log.get_replicated_log());
        let mut volumes = engine.list_volumes();
        volumes.retain(|volume| volume.get_manifest().epoch_durability == Durability::Replicated);
        let mut description = ServerReplication {
            failure_domain: self.get_failure_domain().to_owned(),
            volume_count: volumes.len() as u64,
            peers,
            accepts_replicas: disk.can_create && !disk.is_scanning,
            peer_replica_count: peer_logs.len() as u64,
            is_scanning_disk: disk.is_scanning,
            disk_used_bytes: disk.used_bytes,
            disk_capacity_bytes: disk.capacity_bytes,
            ..ServerReplication::default()
        };
        if let Some(status) = engine.get_replication_status() {
            description.replica_commit_count = status.replica_commit_count;
            description.store_commit_count = status.store_commit_count;
            description.set_change_count = status.set_change_count;
            description.unstored_age_milliseconds = status.oldest_unstored_age.as_millis() as u64;
        }
        description
    }
}
