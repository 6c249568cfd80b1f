//! The identity, intervals and timeouts of a cluster member.

use std::time::Duration;

use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_format::cluster::{CopyPosition, Settings};
use snapdisk_volume::EngineConfig;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Identifies the server to operators.
    pub name: String,
    /// The `HOST:PORT` at which clients, gateways and peers reach the NBD listener.
    pub nbd_address: String,
    /// Merged into the cluster's settings when the server starts.
    pub settings: Settings,
    /// The timeout of the store request that checks a caller's cluster.
    pub identity_timeout: Duration,
    pub engine: EngineConfig,
    pub object_cache: ObjectCacheConfig,
    pub cluster: ClusterConfig,
}

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The members of a replica set are in different ones. `None` for the server's name.
    pub failure_domain: Option<String>,
    /// The number of other servers in this server's peer set, if the cluster has that many.
    pub confirming_peer_count: usize,
    /// The period at which the member list is read from the store.
    pub member_refresh_interval: Duration,
    /// The period at which a monitor pings a member.
    pub monitor_interval: Duration,
    /// The timeout of a peer call that needs no store request.
    pub peer_timeout: Duration,
    /// After a store outage, a server that answers pings has this long to renew its lease.
    pub outage_grace_period: Duration,
    /// A monitor starts a vote to evict a member that has answered no ping for this long.
    pub eviction_timeout: Duration,
    /// The initial time between two evictions of one server by one monitor. It doubles each time.
    pub eviction_backoff: Duration,
    /// A call or a forwarded connection fails when its recipient keeps its lease, but has answered
    /// no ping for this long.
    pub unreachable_timeout: Duration,
    /// The timeout of an administration request to a volume's owner, with its retries.
    pub request_timeout: Duration,
    /// The time that a move waits for its target to warm its cache, and to acquire the volume.
    pub handover_timeout: Duration,
    /// The time that a server takes to move its volumes away. It then stops and releases the rest.
    pub shutdown_timeout: Duration,
    /// A volume that has had no connection and no attachment for this long is released.
    pub idle_release_timeout: Duration,
    /// The mean time between two comparisons of this server's load with others'. `None` turns
    /// rebalancing and the measurement of the load off.
    pub rebalance_interval: Option<Duration>,
    /// A fenced server of an older release that neither answers nor refuses connections delays the
    /// activation of a newer format version for this long.
    pub outdated_server_timeout: Duration,
    /// The last position that this server has saved on its disk, for each copy of a bucket.
    pub known_copy_positions: Vec<CopyPosition>,
    /// The code that a [`crate::JoinError`] has stated for a copy of the bucket.
    pub copy_confirmation: Option<String>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            failure_domain: None,
            confirming_peer_count: 3,
            member_refresh_interval: Duration::from_secs(2),
            monitor_interval: Duration::from_millis(500),
            peer_timeout: Duration::from_millis(750),
            outage_grace_period: Duration::from_secs(10),
            eviction_timeout: Duration::from_millis(750),
            eviction_backoff: Duration::from_secs(10),
            unreachable_timeout: Duration::from_secs(10),
            request_timeout: Duration::from_secs(60),
            handover_timeout: Duration::from_secs(2),
            shutdown_timeout: Duration::from_secs(15),
            idle_release_timeout: Duration::from_secs(120),
            rebalance_interval: Some(Duration::from_secs(5)),
            outdated_server_timeout: Duration::from_secs(15 * 60),
            known_copy_positions: Vec::new(),
            copy_confirmation: None,
        }
    }
}
