//! Counters and gauges for operators.

use snapdisk_cluster::LocalConnections;
use snapdisk_engine::EngineStatistics;
use snapdisk_engine::object_cache::ObjectCacheStatistics;

use crate::Server;
use crate::export::RequestMetrics;

#[derive(Clone, Debug)]
pub struct ServerStatistics {
    pub has_lease: bool,
    pub is_draining: bool,
    pub member_count: usize,
    pub volume_count: usize,
    pub connection_count: usize,
    /// The volumes that this server has found without a scheduled snapshot that is long due.
    pub overdue_snapshot_count: usize,
    pub requests: RequestMetrics,
    /// Of the current incarnation.
    pub engine: EngineStatistics,
    pub object_cache: ObjectCacheStatistics,
}

impl Server {
    pub fn get_statistics(&self) -> ServerStatistics {
        let engine = self.get_latest_engine();
        ServerStatistics {
            has_lease: engine.get_lease_start().is_some(),
            is_draining: self.is_draining(),
            member_count: self.get_members().len(),
            volume_count: engine.list_volumes().len(),
            connection_count: self.connections.registry.get_connection_count(),
            overdue_snapshot_count: self.count_overdue_snapshots(),
            requests: self.connections.exports.metrics.clone(),
            engine: engine.get_statistics(),
            object_cache: self.object_cache.get_statistics(),
        }
    }
}
