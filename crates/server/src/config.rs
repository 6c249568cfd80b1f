//! Every size and interval of a server.

use std::collections::BTreeSet;

use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_cluster::ClusterConfig;
use snapdisk_store::StoreConfig;
use snapdisk_volume::EngineConfig;

use crate::MaintenanceConfig;
use crate::connection::ConnectionConfig;

#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Identifies the server to operators.
    pub name: String,
    /// The `HOST:PORT` at which clients, gateways and peers reach the NBD listener.
    pub nbd_address: String,
    /// Names that the server adds to the cluster's revoked credentials when it starts.
    pub revoked_credentials: BTreeSet<String>,
    pub engine: EngineConfig,
    pub object_cache: ObjectCacheConfig,
    pub store: StoreConfig,
    pub connections: ConnectionConfig,
    pub cluster: ClusterConfig,
    pub maintenance: MaintenanceConfig,
}

impl ServerConfig {
    pub fn new(name: impl Into<String>, nbd_address: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            nbd_address: nbd_address.into(),
            revoked_credentials: BTreeSet::new(),
            engine: EngineConfig::default(),
            object_cache: ObjectCacheConfig::default(),
            store: StoreConfig::default(),
            connections: ConnectionConfig::default(),
            cluster: ClusterConfig::default(),
            maintenance: MaintenanceConfig::default(),
        }
    }
}
