//! Counters and gauges for operators.

use snapdisk_api::ServerReplication;
use snapdisk_blockmap::object_cache::ObjectCacheStatistics;
use snapdisk_volume::EngineStatistics;

use crate::export::RequestMetrics;
use crate::memory::MemoryStatistics;

#[derive(Clone, Debug)]
pub struct ServerStatistics {
    pub has_lease: bool,
    pub is_draining: bool,
    pub member_count: usize,
    pub volume_count: usize,
    pub connection_count: usize,
    /// The volumes whose scheduled snapshot this server has found overdue.
    pub overdue_snapshot_count: usize,
    pub backups: snapdisk_backup::BackupStatistics,
    pub requests: RequestMetrics,
    /// Of the current incarnation.
    pub engine: EngineStatistics,
    pub replication: ServerReplication,
    pub object_cache: ObjectCacheStatistics,
    pub memory: MemoryStatistics,
}
