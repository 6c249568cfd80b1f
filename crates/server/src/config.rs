//! Every size and interval of a server.

use std::collections::BTreeSet;

use snapdisk_backup::BackupConfig;
use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_cluster::ClusterConfig;
use snapdisk_store::StoreConfig;
use snapdisk_volume::EngineConfig;

use crate::MaintenanceConfig;
use crate::connection::ConnectionConfig;

pub(crate) const DEFAULT_MEMORY_LIMIT_BYTES: u64 = 2 << 30;

#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Identifies the server to operators.
    pub name: String,
    /// The `HOST:PORT` at which clients, gateways and peers reach the NBD listener.
    pub nbd_address: String,
    /// Names that the server adds to the cluster's revoked credentials when it starts.
    pub revoked_credentials: BTreeSet<String>,
    /// The RSS that the host enforces with [`crate::Server::set_memory_pressure`]. Change it with
    /// [`Self::apply_memory_options`].
    pub memory_limit_bytes: u64,
    pub engine: EngineConfig,
    pub object_cache: ObjectCacheConfig,
    pub store: StoreConfig,
    pub connections: ConnectionConfig,
    pub cluster: ClusterConfig,
    pub maintenance: MaintenanceConfig,
    pub backup: BackupConfig,
}

impl ServerConfig {
    pub fn new(name: impl Into<String>, nbd_address: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            nbd_address: nbd_address.into(),
            revoked_credentials: BTreeSet::new(),
            memory_limit_bytes: DEFAULT_MEMORY_LIMIT_BYTES,
            engine: EngineConfig::default(),
            object_cache: ObjectCacheConfig::default(),
            store: StoreConfig::default(),
            connections: ConnectionConfig::default(),
            cluster: ClusterConfig::default(),
            maintenance: MaintenanceConfig::default(),
            backup: BackupConfig::default(),
        }
    }
}
